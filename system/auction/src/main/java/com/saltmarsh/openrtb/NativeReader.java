package com.saltmarsh.openrtb;

import com.saltmarsh.openrtb.JsonCursor.ValueType;
import com.saltmarsh.openrtb.NativeRequest.Asset;
import com.saltmarsh.openrtb.NativeRequest.Kind;
import java.util.Arrays;

/**
 * Reads {@code imp.native.request}, which is an object or a string of JSON. What cannot be read gets no native bid, and is no
 * error, because the impression's other formats can still be bid on.
 */
final class NativeReader {
    private static final int MAX_MIME_TYPES = 16;

    private final JsonCursor embeddedJson = new InPlaceCursor();
    private boolean isRequestUnreadable;
    private boolean isAssetUnreadable;

    void readRequest(JsonCursor json, NativeRequest request) throws InvalidRequestException {
        isRequestUnreadable = false;
        if (json.peekType() == ValueType.STRING) {
            long text = json.readString();
            readEmbeddedRequest(Arrays.copyOfRange(json.getText(), Spans.getStart(text), Spans.getEnd(text)), request);
        } else {
            readObject(json, request);
        }
        if (isRequestUnreadable) {
            request.assets.clear();
        }
    }

    private void readEmbeddedRequest(byte[] document, NativeRequest request) {
        try {
            embeddedJson.openDocument(document, 0, document.length);
            readObject(embeddedJson, request);
            embeddedJson.closeDocument();
            isRequestUnreadable |= embeddedJson.hasRepeatedName();
        } catch (InvalidRequestException _) {
            isRequestUnreadable = true;
        }
    }

    private void readObject(JsonCursor json, NativeRequest request) throws InvalidRequestException {
        if (!tryEnter(json, ValueType.OBJECT)) {
            return;
        }
        for (Field field; (field = json.nextField()) != null; ) {
            if (field == Field.ASSETS) {
                readAssets(json, request);
            } else if (field == Field.NATIVE && !request.isWrapped) {
                request.isWrapped = true;
                readObject(json, request);
            } else {
                json.skipValue();
            }
        }
    }

    private void readAssets(JsonCursor json, NativeRequest request) throws InvalidRequestException {
        if (!tryEnter(json, ValueType.ARRAY)) {
            return;
        }
        while (json.nextElement()) {
            if (request.assets.size() == NativeRequest.MAX_ASSET_COUNT || json.peekType() != ValueType.OBJECT) {
                isRequestUnreadable = true;
                json.skipValue();
                continue;
            }
            Asset asset = request.assets.appendElement();
            readAsset(json, asset);
            for (int index = 0; index < request.assets.size() - 1; index++) {
                isRequestUnreadable |= request.assets.get(index).id == asset.id;
            }
        }
    }

    /** An absent id is 0, because some encoders omit that value. */
    private void readAsset(JsonCursor json, Asset asset) throws InvalidRequestException {
        asset.clear();
        isAssetUnreadable = false;
        int kindCount = 0;
        json.enterObject();
        for (Field field; (field = json.nextField()) != null; ) {
            switch (field) {
                case ID -> {
                    asset.id = readNumber(json);
                    isRequestUnreadable |= asset.id < 0;
                }
                case REQUIRED -> {
                    boolean isFalse = json.peekType() == ValueType.FALSE;
                    asset.isRequired = json.tryReadDecimal() != 0 && !isFalse;
                }
                case TITLE, IMG, DATA, VIDEO -> {
                    kindCount++;
                    asset.kind = switch (field) {
                        case TITLE -> Kind.TITLE;
                        case IMG -> Kind.IMAGE;
                        case DATA -> Kind.DATA;
                        default -> Kind.OTHER;
                    };
                    readLimits(json, asset);
                }
                default -> json.skipValue();
            }
        }
        if (isAssetUnreadable || kindCount != 1) {
            asset.kind = Kind.OTHER;
        }
    }

    private void readLimits(JsonCursor json, Asset asset) throws InvalidRequestException {
        if (!tryEnter(json, ValueType.OBJECT)) {
            isAssetUnreadable = true;
            return;
        }
        for (Field field; (field = json.nextField()) != null; ) {
            switch (field) {
                case TYPE -> asset.type = readNumber(json);
                case LEN -> asset.maxLength = readNumber(json);
                case W -> asset.width = readNumber(json);
                case H -> asset.height = readNumber(json);
                case WMIN -> asset.minWidth = readNumber(json);
                case HMIN -> asset.minHeight = readNumber(json);
                case MIMES -> readMimeTypes(json, asset);
                default -> json.skipValue();
            }
        }
    }

    /** Ignoring the types past the limit only admits less. */
    private void readMimeTypes(JsonCursor json, Asset asset) throws InvalidRequestException {
        if (!tryEnter(json, ValueType.ARRAY)) {
            isAssetUnreadable = true;
            return;
        }
        while (json.nextElement()) {
            if (json.peekType() == ValueType.STRING && asset.mimeTypes.size() < MAX_MIME_TYPES) {
                long type = json.readString();
                asset.mimeTypes.add(NativeShape.normalizeMimeType(Spans.decodeString(json.getText(), type)));
            } else {
                isAssetUnreadable |= asset.mimeTypes.isEmpty();
                json.skipValue();
            }
        }
    }

    /** Returns -1, and marks the asset, unless the value is an integer from 0. */
    private int readNumber(JsonCursor json) throws InvalidRequestException {
        long decimal = json.tryReadDecimal();
        if (decimal < 0
                || decimal % JsonCursor.DECIMAL_ONE != 0
                || decimal / JsonCursor.DECIMAL_ONE > Integer.MAX_VALUE) {
            isAssetUnreadable = true;
            return -1;
        }
        return (int) (decimal / JsonCursor.DECIMAL_ONE);
    }

    /** Enters an object or an array, or skips a value of another type and returns false. */
    private static boolean tryEnter(JsonCursor json, ValueType type) throws InvalidRequestException {
        if (json.peekType() != type) {
            json.skipValue();
            return false;
        }
        if (type == ValueType.OBJECT) {
            json.enterObject();
        } else {
            json.enterArray();
        }
        return true;
    }
}
