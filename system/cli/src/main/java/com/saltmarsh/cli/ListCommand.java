package com.saltmarsh.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.saltmarsh.admin.client.AdminClient;
import com.saltmarsh.admin.format.ListFile;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code saltmarsh list}. */
@Command(
        name = "list",
        description = "Manage the exclusion lists that campaigns share.",
        subcommands = {
            ListCommand.Import.class,
            ListCommand.Get.class,
            ListCommand.ListAll.class,
            ListCommand.Delete.class
        },
        footer = {
            "",
            "Example:",
            "  saltmarsh list import unsafe unsafe.txt --type domains",
            "  saltmarsh campaign update spring-sale --excluded-list-ids unsafe"
        })
final class ListCommand {
    private ListCommand() {}

    abstract static class Subcommand extends AdminApiCommand {
        @Parameters(index = "0", paramLabel = "ID", description = "The list's id.")
        String listId;

        String getPath() {
            return "/v1/lists/" + AdminClient.encodeComponent(listId);
        }
    }

    @Command(
            name = "import",
            description = "Create a list, or replace its values.",
            footer = {"", "Example:", "  saltmarsh list import unsafe unsafe.txt --type domains"})
    static final class Import extends Subcommand {
        @Parameters(index = "1", paramLabel = "FILE", description = "One value per line, in UTF-8.")
        private Path file;

        @Option(names = "--type", required = true, paramLabel = "TYPE", description = "domains, countries or segments.")
        private String type;

        @Override
        void runCommand(AdminClient client) throws IOException {
            JsonNode result = client.replaceResource(getPath(), Map.of("type", type, "values", readValues()));
            output.println(
                    isJson
                            ? result
                            : "List %s has %,d values"
                                    .formatted(
                                            listId, result.path("value_count").asInt()));
        }

        private List<String> readValues() throws IOException {
            try {
                return ListFile.parseValues(Files.readString(file));
            } catch (IllegalArgumentException exception) {
                throw new IOException("file=%s: %s".formatted(file, exception.getMessage()), exception);
            } catch (CharacterCodingException exception) {
                throw new IOException("file=%s must be UTF-8 text with one value per line".formatted(file), exception);
            }
        }
    }

    @Command(
            name = "get",
            description = "Print a list's values, one per line.",
            footer = {"", "Example:", "  saltmarsh list get unsafe > unsafe.txt"})
    static final class Get extends Subcommand {
        @Override
        void runCommand(AdminClient client) throws IOException {
            JsonNode list = client.getJson(getPath());
            if (isJson) {
                output.println(list);
            } else {
                list.path("values").forEach(value -> output.println(ListFile.formatLine(value.asText())));
            }
        }
    }

    @Command(
            name = "show",
            description = "Show all lists, with their sizes and the number of campaigns that use each.",
            footer = {"", "Example:", "  saltmarsh list show"})
    static final class ListAll extends AdminApiCommand {
        @Override
        void runCommand(AdminClient client) throws IOException {
            JsonNode lists = client.getJson("/v1/lists").path("lists");
            if (isJson) {
                lists.forEach(output::println);
                return;
            }
            var table = new TextTable("ID", "TYPE", "VALUES", "CAMPAIGNS");
            lists.forEach(list -> table.addRow(
                    list.path("id").asText(),
                    list.path("type").asText(),
                    list.path("value_count"),
                    list.path("campaign_count")));
            output.print(table);
        }
    }

    @Command(
            name = "delete",
            description = "Delete a list that no campaign uses.",
            footer = {"", "Example:", "  saltmarsh list delete unsafe"})
    static final class Delete extends Subcommand {
        @Override
        void runCommand(AdminClient client) throws IOException {
            JsonNode result = client.deleteResource(getPath());
            output.println(isJson ? result : "Deleted list " + listId);
        }
    }
}
