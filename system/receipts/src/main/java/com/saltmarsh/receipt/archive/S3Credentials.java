package com.saltmarsh.receipt.archive;

import com.github.davidmoten.aws.lw.client.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import software.amazon.awssdk.profiles.Profile;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.profiles.ProfileProperty;

/** One profile of a file in the format of {@code ~/.aws/credentials}. Nothing else is a source of credentials. */
public record S3Credentials(Path file, String profileName) {
    public static final String DEFAULT_PROFILE = "default";

    /** Makes the lines before the first section part of the default profile. */
    private static final String IMPLICIT_HEADER = "[" + DEFAULT_PROFILE + "]\n";

    /** Reads the file on each call, so that the credentials can be rotated. */
    Credentials readCredentials() throws IOException {
        ProfileFile profiles = readProfiles();
        Profile profile = profiles.profile(profileName).orElseThrow(() -> createMissingKeyFailure(profiles));
        String accessKey = getProperty(profile, ProfileProperty.AWS_ACCESS_KEY_ID);
        String secretKey = getProperty(profile, ProfileProperty.AWS_SECRET_ACCESS_KEY);
        String sessionToken = getProperty(profile, ProfileProperty.AWS_SESSION_TOKEN);
        if (accessKey.isEmpty() || secretKey.isEmpty()) {
            throw createMissingKeyFailure(profiles);
        }
        return sessionToken.isEmpty()
                ? Credentials.of(accessKey, secretKey)
                : Credentials.of(accessKey, secretKey, sessionToken);
    }

    private ProfileFile readProfiles() throws IOException {
        try {
            return ProfileFile.builder()
                    .type(ProfileFile.Type.CREDENTIALS)
                    .content(IMPLICIT_HEADER + Files.readString(file))
                    .build();
        } catch (IOException exception) {
            throw new IOException("cannot read credentials file=%s: %s".formatted(file, exception), exception);
        } catch (IllegalArgumentException exception) {
            throw new IOException(
                    "credentials file=%s must have only [PROFILE] and KEY=VALUE lines: %s (the first line has number 2)"
                            .formatted(file, exception.getMessage()),
                    exception);
        }
    }

    private static String getProperty(Profile profile, String name) {
        return profile.property(name).orElse("");
    }

    private IOException createMissingKeyFailure(ProfileFile profiles) {
        return new IOException(("profile=%s of credentials file=%s must have the lines aws_access_key_id=... and "
                        + "aws_secret_access_key=...; add them, or select another of %s with --archive-profile")
                .formatted(profileName, file, profiles.profiles().keySet()));
    }
}
