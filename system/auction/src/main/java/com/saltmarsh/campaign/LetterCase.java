package com.saltmarsh.campaign;

/** Case conversion for text from requests. */
public final class LetterCase {
    private LetterCase() {}

    /** Converts each character alone, because {@link String#toLowerCase} takes quadratic time for some letters. */
    public static String convertToLowerCase(String text) {
        char[] characters = null;
        for (int index = 0; index < text.length(); index++) {
            char lowerCase = Character.toLowerCase(text.charAt(index));
            if (lowerCase != text.charAt(index)) {
                characters = characters == null ? text.toCharArray() : characters;
                characters[index] = lowerCase;
            }
        }
        return characters == null ? text : new String(characters);
    }
}
