package com.saltmarsh.faultsuite;

import com.saltmarsh.cluster.NodeRole;
import com.saltmarsh.process.JvmCommand;
import com.saltmarsh.wire.ClusterVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A test build of the next cluster version, which adds the campaign field {@code note} and the message {@code Greeting}. It
 * is a jar of edited copies of a few classes, which takes all others from the current jar.
 */
final class NextBuild {
    static final int VERSION = ClusterVersion.SUPPORTED.newest() + 1;

    /** A node prints this for each {@code Greeting} that it gets. */
    static final String GREETING_LINE = "next build: greeting";

    /** A node prints this, followed by the note, for each campaign with a note in a catalog from the wallet. */
    static final String NOTE_LINE = "next build: note=";

    private static final Path JAVA_HOME = Path.of(System.getProperty("java.home"));
    private static final String JAR_NAME = "next.jar";
    private static final String SINCE = "@com.saltmarsh.wire.Since(%d)".formatted(VERSION);
    private static final String GREETING = "com.saltmarsh.protocol.message.CellMessage.Greeting";

    private NextBuild() {}

    /** Writes the build and its start-up caches to {@code directory}. Without those, each restart would take twice as long. */
    static void createBuild(Path directory) throws IOException {
        Path classDirectory = Files.createDirectories(directory.resolve("classes"));
        compileClasses(classDirectory);
        Path currentJar = Path.of(JvmCommand.getClassPath());
        Files.createSymbolicLink(directory.resolve("current.jar"), currentJar);
        Files.createSymbolicLink(directory.resolve("lib"), currentJar.resolveSibling("lib"));
        Path manifest = Files.writeString(directory.resolve("manifest"), "Class-Path: current.jar\n");
        Path jar = directory.resolve(JAR_NAME);
        Commands.runCommand(
                JAVA_HOME.resolve("bin/jar"),
                "--create",
                "--file",
                jar,
                "--manifest",
                manifest,
                "-C",
                classDirectory,
                ".");
        Commands.runCommand(
                "sh",
                "-c",
                "for role in wallet gateway bidder; do \"$@\" $role & done; wait",
                "sh",
                JvmCommand.findInstallationRoot().resolve("bin/update-aot-cache"),
                JAVA_HOME,
                jar,
                directory);
    }

    private static void compileClasses(Path outputDirectory) throws IOException {
        List<Object> command = new ArrayList<>(List.of(
                JAVA_HOME.resolve("bin/javac"),
                "-J-XX:TieredStopAtLevel=1",
                "-proc:none",
                "-parameters",
                "-cp",
                JvmCommand.getClassPath(),
                "-d",
                outputDirectory));
        command.add(
                Files.writeString(outputDirectory.resolve("ClusterVersion.java"), """
                package com.saltmarsh.wire;
                public final class ClusterVersion { public static final VersionRange SUPPORTED = new VersionRange(%d, %d); }
                """.formatted(VERSION - 1, VERSION)));
        for (SourceEditor editor : Stream.concat(addCampaignField().stream(), addMessage().stream())
                .toList()) {
            command.add(editor.writeCopy(outputDirectory));
        }
        Commands.runCommand(command.toArray());
    }

    /** Makes the {@code command} of a node with {@code role} start the build in {@code directory}. */
    static void editCommand(List<String> command, NodeRole role, Path directory) {
        command.removeIf(argument -> argument.startsWith("-XX:AOTCache="));
        command.set(command.indexOf("-cp") + 1, directory.resolve(JAR_NAME).toString());
        command.add(command.indexOf("-cp"), "-XX:AOTCache=" + directory.resolve(role.getLabel() + ".aot"));
    }

    private static List<SourceEditor> addCampaignField() throws IOException {
        return List.of(
                openSource("auction", "campaign/Campaign").addNoteComponent(""),
                openSource("auction", "campaign/CampaignJson")
                        .wrapResults("readCampaign", "", ".withNote($0.readString(\"note\"))")
                        .wrapResults("toTree", "putNote(", ", $0.note())")
                        .addMember("""
                                private static com.fasterxml.jackson.databind.node.ObjectNode putNote(
                                        com.fasterxml.jackson.databind.node.ObjectNode tree, String note) {
                                    return note.isEmpty() ? tree : tree.put("note", note);
                                }"""),
                openSource("protocol", "protocol/model/CampaignDefinition")
                        .addNoteComponent(SINCE)
                        .wrapResults("of", "", ".withNote($0.note())")
                        .wrapResults("toCampaign", "", ".withNote(note)"));
    }

    private static List<SourceEditor> addMessage() throws IOException {
        return List.of(
                openSource("protocol", "protocol/message/CellMessage")
                        .addMember(SINCE + " record Greeting() implements CellMessage {}"),
                openSource("protocol", "protocol/message/MessageCodec").appendClassLiteral(GREETING),
                openSource("node", "node/WalletConnection")
                        .prependStatement("onOpen", """
                                if ($0.getVersion() >= %d) {
                                    $0.sendValue(MessageCodec.INSTANCE, new %s(), new com.saltmarsh.wire.WireWriter());
                                }""".formatted(VERSION, GREETING))
                        .prependStatement("onFrame", """
                                if ($3 > 0 && printNewContent(FramedConnection.readValue(MessageCodec.INSTANCE, $1, $2, $3))) {
                                    return;
                                }""")
                        .addMember("""
                                private static boolean printNewContent(Message message) {
                                    if (message instanceof Message.CatalogDelta delta) {
                                        delta.getEntries().stream()
                                                .map(entry -> entry.definition().note())
                                                .filter(note -> !note.isEmpty())
                                                .forEach(note -> System.err.println("%s" + note));
                                    } else if (message instanceof %s) {
                                        System.err.println("%s");
                                        return true;
                                    }
                                    return false;
                                }""".formatted(NOTE_LINE, GREETING, GREETING_LINE)));
    }

    private static SourceEditor openSource(String module, String className) throws IOException {
        return new SourceEditor(JvmCommand.findInstallationRoot()
                .resolve("system/%s/src/main/java/com/saltmarsh/%s.java".formatted(module, className)));
    }
}
