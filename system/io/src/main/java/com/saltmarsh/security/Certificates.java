package com.saltmarsh.security;

import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.interfaces.EdECKey;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Instant;

/** Reads certificates and keys, and refuses at the start those with which every handshake would fail. */
public final class Certificates {
    /** Prefers HTTP/2 in the TLS handshake. */
    public static final ApplicationProtocolConfig HTTP2_ALPN = new ApplicationProtocolConfig(
            ApplicationProtocolConfig.Protocol.ALPN,
            ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
            ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
            ApplicationProtocolNames.HTTP_2,
            ApplicationProtocolNames.HTTP_1_1);

    private Certificates() {}

    public static SslContext createHttpsContext(Path chainFile, Path keyFile, boolean offersHttp2) throws IOException {
        X509Certificate[] chain = readValidChain(chainFile);
        PrivateKey key = PemReader.readKey(keyFile);
        requireMatchingKey(chain[0], chainFile, key, keyFile);
        SslContextBuilder builder = chain[0].getPublicKey() instanceof EdECKey
                ? SslContextBuilder.forServer(new Ed25519KeyManager(key, chain))
                : SslContextBuilder.forServer(key, chain);
        return builder.sslProvider(SslProvider.OPENSSL)
                .applicationProtocolConfig(offersHttp2 ? HTTP2_ALPN : null)
                .build();
    }

    /** Returns the time at which the first certificate of a chain expires. */
    static Instant readExpiry(Path chainFile) throws IOException {
        return PemReader.readChain(chainFile)[0].getNotAfter().toInstant();
    }

    /** Only the first certificate must be valid now, because a client can replace the others with its own. */
    static X509Certificate[] readValidChain(Path file) throws IOException {
        X509Certificate[] chain = PemReader.readChain(file);
        Instant now = Instant.now();
        Instant notBefore = chain[0].getNotBefore().toInstant();
        Instant notAfter = chain[0].getNotAfter().toInstant();
        if (now.isAfter(notAfter)) {
            throw new IOException("certificate %s expired at %s; the time is %s".formatted(file, notAfter, now));
        }
        if (now.isBefore(notBefore)) {
            throw new IOException(
                    "certificate %s is not valid until %s; the time is %s".formatted(file, notBefore, now));
        }
        return chain;
    }

    static void requireMatchingKey(X509Certificate certificate, Path certificateFile, PrivateKey key, Path keyFile)
            throws IOException {
        if (!isKeyPair(key, certificate.getPublicKey())) {
            throw new IOException("key %s does not match certificate %s".formatted(keyFile, certificateFile));
        }
    }

    private static boolean isKeyPair(PrivateKey privateKey, PublicKey publicKey) {
        String algorithm = switch (privateKey.getAlgorithm()) {
            case "RSA", "RSASSA-PSS" -> "SHA256withRSA";
            case "EC" -> "SHA256withECDSA";
            default -> privateKey.getAlgorithm();
        };
        try {
            Signature signature = Signature.getInstance(algorithm);
            signature.initSign(privateKey);
            byte[] signed = signature.sign();
            signature.initVerify(publicKey);
            return signature.verify(signed);
        } catch (GeneralSecurityException _) {
            return false;
        }
    }

    /** Netty offers its PEM parsers only to subclasses of {@link SslContext}. */
    private abstract static class PemReader extends SslContext {
        static X509Certificate[] readChain(Path file) throws IOException {
            try (InputStream input = Files.newInputStream(file)) {
                return toX509Certificates(input);
            } catch (CertificateException | IllegalArgumentException exception) {
                throw new IOException(file + " is not an X.509 certificate in PEM form", exception);
            }
        }

        static PrivateKey readKey(Path file) throws IOException {
            try {
                PrivateKey key = toPrivateKey(file.toRealPath().toFile(), null);
                // Netty may return a Bouncy Castle key, whose algorithm name the JDK does not accept.
                return key.getAlgorithm().equals("ECDSA")
                        ? KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(key.getEncoded()))
                        : key;
            } catch (GeneralSecurityException | IllegalArgumentException exception) {
                throw new IOException(file + " is not a readable, unencrypted private key in PEM form", exception);
            }
        }
    }
}
