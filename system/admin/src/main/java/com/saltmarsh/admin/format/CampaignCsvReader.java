package com.saltmarsh.admin.format;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.saltmarsh.admin.format.CsvColumn.Parent;
import com.saltmarsh.admin.format.CsvTable.Row;
import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.CampaignJson;
import com.saltmarsh.campaign.Dollars;
import com.saltmarsh.campaign.FieldError;
import com.saltmarsh.campaign.InvalidCampaignException;
import com.saltmarsh.campaign.TimeZones;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads campaigns from CSV with one row per creative. A campaign's own fields may be on any of its rows. An empty cell
 * resets its field to the default, and a column that the file lacks keeps the existing campaign's value.
 */
public final class CampaignCsvReader {
    private static final JsonNodeFactory JSON = JsonNodeFactory.instance;
    private static final Pattern INTEGER = Pattern.compile("(\\d{1,10})([.,]00?)?");
    private static final Pattern AMOUNT = Pattern.compile("\\D*+\\d.*");
    private static final Pattern FIELD_PATH =
            Pattern.compile("(?:(?<targeting>targeting\\.)|creatives\\[(?<creative>\\d+)]\\.)?(?<field>\\w+)");

    private record CellAddress(int rowNumber, CsvColumn column) {}

    private final CampaignBatch batch;
    private final SubmissionParser submissions;
    private final CsvTable table;
    private final AmountParser amounts;
    private final TimeParser times;
    /** The cells that have an error. The concurrent readers of one file share this set. */
    private final Set<CellAddress> invalidCells;

    /** Of the one campaign that this reader reads. */
    private ZoneId zone = ZoneOffset.UTC;

    private CampaignCsvReader(String text, SubmissionParser submissions) {
        this.submissions = submissions;
        batch = new CampaignBatch();
        table = new CsvTable(text, batch);
        amounts = new AmountParser(table.collectCells(
                CsvColumn.BUDGET_USD, CsvColumn.DAILY_BUDGET_USD, CsvColumn.BID_CPM_USD, CsvColumn.MAX_BID_CPM_USD));
        times = new TimeParser(table.collectCells(CsvColumn.START_TIME, CsvColumn.END_TIME));
        invalidCells = ConcurrentHashMap.newKeySet();
    }

    /** Creates a reader of the file of {@code parent} that adds its results to {@code part}. */
    private CampaignCsvReader(CampaignCsvReader parent, CampaignBatch part) {
        batch = part;
        submissions = parent.submissions;
        table = parent.table;
        amounts = parent.amounts;
        times = parent.times;
        invalidCells = parent.invalidCells;
    }

    public static CampaignBatch readCampaigns(String text, SubmissionParser submissions) {
        var reader = new CampaignCsvReader(text.startsWith("\uFEFF") ? text.substring(1) : text, submissions);
        reader.checkRowsAboveHeader();
        reader.batch.setColumns(reader.table.getColumns());
        boolean inheritsFields = !reader.table.hasAllColumns();
        reader.batch.parseCampaigns(reader.groupRowsById().entrySet().stream(), (group, part) -> {
            Campaign existingCampaign = inheritsFields ? submissions.findCampaign(group.getKey()) : null;
            new CampaignCsvReader(reader, part).readCampaign(group.getValue(), existingCampaign);
        });
        return reader.batch;
    }

    /** Sorting a sheet together with its header moves campaigns above it, where they would pass for titles. */
    private void checkRowsAboveHeader() {
        for (Row row : table.getRowsAboveHeader()) {
            if (isCampaignRow(row)) {
                addValueError(row, CsvColumn.ID, "is a campaign's row above the header; move the header above it");
            }
        }
    }

    private boolean isCampaignRow(Row row) {
        String idCell = row.getCell(CsvColumn.ID);
        if (idCell.isEmpty()) {
            return false;
        }
        if (table.getRows().stream()
                .anyMatch(other -> other.getCell(CsvColumn.ID).equals(idCell))) {
            // The id alone adds nothing to its other rows.
            return !row.joinedCells().equals(idCell);
        }
        return isStoredId(idCell)
                || (AMOUNT.matcher(row.getCell(CsvColumn.BUDGET_USD)).matches()
                        && AMOUNT.matcher(row.getCell(CsvColumn.BID_CPM_USD)).matches()
                        && !row.getCell(CsvColumn.CREATIVE_ID).isEmpty());
    }

    private boolean isStoredId(String cell) {
        try {
            return submissions.findCampaign(CsvText.decodeText(cell)) != null;
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    private Map<String, List<Row>> groupRowsById() {
        Map<String, List<Row>> rowsById = new LinkedHashMap<>();
        for (Row row : table.getRows()) {
            JsonNode id = parseCell(row, CsvColumn.ID);
            if (id.isNull()) {
                addError(row, CsvColumn.ID, "is required on every row");
            } else {
                rowsById.computeIfAbsent(id.asText(), _ -> new ArrayList<>()).add(row);
            }
        }
        return rowsById;
    }

    private void readCampaign(List<Row> rows, @Nullable Campaign existingCampaign) {
        ObjectNode campaign = existingCampaign == null ? JSON.objectNode() : CampaignJson.toTree(existingCampaign);
        List<CsvColumn> creativeColumns = new ArrayList<>();
        for (CsvColumn column : table.getColumns()) {
            if (column.type == CsvColumn.Type.START_TIME || column.type == CsvColumn.Type.END_TIME) {
                zone = TimeZones.resolveZone(
                        campaign.path(CsvColumn.TIME_ZONE.fieldName).asText(""));
            }
            switch (column.parent) {
                case CAMPAIGN -> campaign.set(column.fieldName, parseSharedCell(rows, column));
                case TARGETING ->
                    campaign.withObjectProperty("targeting").set(column.fieldName, parseSharedCell(rows, column));
                case CREATIVE -> creativeColumns.add(column);
            }
        }
        if (!creativeColumns.isEmpty()) {
            JsonNode existingCreatives = campaign.path("creatives");
            ArrayNode creatives = campaign.putArray("creatives");
            rows.forEach(row -> creatives.add(readCreative(row, creativeColumns, existingCreatives)));
        }
        try {
            SubmittedCampaign submission =
                    submissions.parseCampaign(rows.getFirst().number(), campaign);
            if (rows.stream().anyMatch(table::isShortRow)) {
                checkMissingCells(rows, submission.definition().toCampaign(submission.budgetMicros()));
            }
            batch.addCampaign(submission);
        } catch (InvalidCampaignException exception) {
            exception.errors().forEach(error -> addFieldError(rows, error));
        }
    }

    /** A cell that a short row lacks can be empty or cut off, so it must neither reset a value nor skip the version check. */
    private void checkMissingCells(List<Row> rows, Campaign campaign) {
        Campaign existingCampaign = submissions.findCampaign(campaign.id());
        if (existingCampaign == null || existingCampaign.equals(campaign)) {
            return;
        }
        JsonNode oldTree = CampaignJson.toTree(existingCampaign);
        JsonNode newTree = CampaignJson.toTree(campaign);
        for (CsvColumn column : table.getColumns()) {
            boolean isShared = column.parent != Parent.CREATIVE;
            if (isShared && !rows.stream().allMatch(row -> table.lacksCell(row, column))) {
                continue;
            }
            for (int index = 0; index < (isShared ? 1 : rows.size()); index++) {
                String creativeId = campaign.creatives().get(index).id();
                JsonNode oldFields = findFields(oldTree, column.parent, creativeId);
                JsonNode newValue =
                        findFields(newTree, column.parent, creativeId).path(column.fieldName);
                boolean isChanged = !oldFields.isMissingNode()
                        && !oldFields.path(column.fieldName).equals(newValue);
                if (table.lacksCell(rows.get(index), column) && (isChanged || column == CsvColumn.VERSION)) {
                    addError(
                            rows.get(index),
                            column,
                            "the row ends before this column; add its value, or an empty cell to discard the stored one");
                }
            }
        }
    }

    private static JsonNode findFields(JsonNode campaign, Parent parent, String creativeId) {
        return switch (parent) {
            case CAMPAIGN -> campaign;
            case TARGETING -> campaign.path("targeting");
            case CREATIVE ->
                campaign.path("creatives")
                        .valueStream()
                        .filter(creative -> creative.path("id").asText().equals(creativeId))
                        .findFirst()
                        .orElse(JSON.missingNode());
        };
    }

    private ObjectNode readCreative(Row row, List<CsvColumn> columns, JsonNode existingCreatives) {
        JsonNode id = parseCell(row, CsvColumn.CREATIVE_ID);
        ObjectNode creative = JSON.objectNode();
        for (JsonNode existingCreative : existingCreatives) {
            if (existingCreative.path("id").equals(id)) {
                creative.setAll((ObjectNode) existingCreative);
            }
        }
        columns.forEach(column -> creative.set(column.fieldName, parseCell(row, column)));
        return creative;
    }

    /** Returns the value on which the non-empty cells of a campaign's rows agree. */
    private JsonNode parseSharedCell(List<Row> rows, CsvColumn column) {
        if (rows.size() == 1) {
            return parseCell(rows.getFirst(), column);
        }
        Row sourceRow = findSourceRow(rows, column);
        JsonNode value = parseCell(sourceRow, column);
        for (Row row : rows) {
            String cell = row.getCell(column);
            if (!cell.isEmpty()
                    && !cell.equals(sourceRow.getCell(column))
                    && !parseCell(row, column).equals(value)) {
                addValueError(row, column, "differs from row %d of the same campaign".formatted(sourceRow.number()));
            }
        }
        return value;
    }

    /** Returns a null node for an empty cell, and for an invalid one after adding its error. */
    private JsonNode parseCell(Row row, CsvColumn column) {
        String cell = row.getCell(column);
        if (cell.isEmpty()) {
            return JSON.nullNode();
        }
        try {
            return switch (column.type) {
                case TEXT -> parseText(cell);
                case JSON_OBJECT -> CampaignJson.parseObject(cell);
                case TEXT_LIST -> parseList(cell, JSON::textNode);
                case INTEGER -> parseInteger(cell);
                case INTEGER_LIST -> parseList(cell, CampaignCsvReader::parseInteger);
                case DEVICE_TYPE_LIST ->
                    parseList(cell, text -> INTEGER.matcher(text).matches() ? parseInteger(text) : JSON.textNode(text));
                case DOLLARS -> JSON.numberNode(amounts.parseMicros(cell, Dollars.TOTAL));
                case CPM -> JSON.numberNode(amounts.parseMicros(cell, Dollars.CPM));
                case START_TIME ->
                    JSON.textNode(times.parseInterval(cell, zone).start().toString());
                case END_TIME ->
                    JSON.textNode(times.parseInterval(cell, zone).end().toString());
            };
        } catch (IllegalArgumentException exception) {
            // Earlier releases exported some ambiguous cells, and an unedited export must import.
            JsonNode storedValue = findStoredValue(row, column);
            if (formatAsEarlierExport(storedValue, column).equals(cell)) {
                return storedValue;
            }
            addValueError(row, column, String.valueOf(exception.getMessage()));
            return JSON.nullNode();
        }
    }

    private JsonNode findStoredValue(Row row, CsvColumn column) {
        try {
            Campaign campaign = submissions.findCampaign(CsvText.decodeText(row.getCell(CsvColumn.ID)));
            String creativeId = CsvText.decodeText(row.getCell(CsvColumn.CREATIVE_ID));
            return campaign == null
                    ? JSON.missingNode()
                    : findFields(CampaignJson.toTree(campaign), column.parent, creativeId)
                            .path(column.fieldName);
        } catch (IllegalArgumentException _) {
            return JSON.missingNode();
        }
    }

    private static String formatAsEarlierExport(JsonNode value, CsvColumn column) {
        if (value.isMissingNode()) {
            return "";
        }
        return switch (column.type) {
            case TEXT -> CsvText.encodeText(value.asText());
            case TEXT_LIST ->
                CsvText.encodeList(value.valueStream().map(JsonNode::asText).toList());
            case DOLLARS -> Dollars.TOTAL.formatMicros(value.asLong());
            case CPM -> Dollars.CPM.formatMicros(value.asLong());
            default -> "";
        };
    }

    /** Translates a JSON path to the cell that it came from. */
    private void addFieldError(List<Row> rows, FieldError error) {
        Matcher path = FIELD_PATH.matcher(error.path());
        if (path.lookingAt()) {
            String creativeIndex = path.group("creative");
            Parent parent = path.group("targeting") == null ? Parent.CAMPAIGN : Parent.TARGETING;
            CsvColumn column =
                    CsvColumn.findByField(creativeIndex == null ? parent : Parent.CREATIVE, path.group("field"));
            if (column != null) {
                Row row =
                        creativeIndex == null ? findSourceRow(rows, column) : rows.get(Integer.parseInt(creativeIndex));
                addError(row, column, error.message());
                return;
            }
        }
        batch.addError(rows.getFirst().number(), error.path(), error.message());
    }

    private void addValueError(Row row, CsvColumn column, String rule) {
        addError(
                row,
                column,
                FieldError.of(column.getHeader(), row.getCell(column), rule).message());
    }

    private void addError(Row row, CsvColumn column, String message) {
        if (invalidCells.add(new CellAddress(row.number(), column))) {
            batch.addError(row.number(), column.getHeader(), message);
        }
    }

    private static Row findSourceRow(List<Row> rows, CsvColumn column) {
        for (Row row : rows) {
            if (!row.getCell(column).isEmpty()) {
                return row;
            }
        }
        return rows.getFirst();
    }

    private static JsonNode parseText(String cell) {
        refuseViolation(AmbiguousCells.findTextViolation(cell));
        return JSON.textNode(CsvText.decodeText(cell));
    }

    private static void refuseViolation(@Nullable String rule) {
        if (rule != null) {
            throw new IllegalArgumentException(rule);
        }
    }

    private static JsonNode parseList(String cell, Function<String, JsonNode> parseElement) {
        refuseViolation(AmbiguousCells.findListViolation(cell));
        ArrayNode elements = JSON.arrayNode();
        for (String element : CsvText.decodeList(cell)) {
            elements.add(parseElement.apply(element));
        }
        return elements;
    }

    private static JsonNode parseInteger(String text) {
        Matcher integer = INTEGER.matcher(text);
        if (!integer.matches() || Long.parseLong(integer.group(1)) > Integer.MAX_VALUE) {
            throw new IllegalArgumentException("must be a whole number of at most " + Integer.MAX_VALUE);
        }
        return JSON.numberNode(Integer.parseInt(integer.group(1)));
    }
}
