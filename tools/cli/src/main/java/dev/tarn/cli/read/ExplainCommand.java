package dev.tarn.cli.read;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import dev.tarn.cli.Listing;
import dev.tarn.cli.Subcommand;
import dev.tarn.client.TarnClient;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "explain", description = "Say which push and which streamed writes made a key's value, and when.")
public final class ExplainCommand extends Subcommand {
    private static final int MOST_LISTED = 100_000;
    private static final int VALUE_CHARS = 400;
    private static final int CELL_CHARS = 80;

    @Parameters(index = "0", paramLabel = "NAME", description = "The dataset.")
    String name;

    @Parameters(
            index = "1",
            paramLabel = "KEY",
            description = "A composite key is a JSON array, or its parts joined by commas.")
    String key;

    @Option(names = "--last", paramLabel = "N", description = "How many of the key's writes to list. Default: 20.")
    int last = 20;

    @Override
    protected void run() {
        if (last < 0 || last > MOST_LISTED) {
            throw wrongUsage("--last takes a number from 0 to " + MOST_LISTED);
        }
        try (TarnClient client = connect()) {
            ObjectNode found = Explanation.of(client, name, key, last, this::note);
            print(found, text(found));
        }
    }

    private static String text(JsonNode found) {
        if (found.has("erased")) {
            return "Key " + found.get("key") + " is erased, so it is absent in every version.";
        }
        List<String> lines = new ArrayList<>();
        JsonNode value = found.get("value");
        lines.add("In version %s%s, key %s %s"
                .formatted(
                        found.get("version"),
                        found.get("rollback").asBoolean() ? ", a rollback" : "",
                        found.get("key"),
                        found.get("too_large").asBoolean()
                                ? "is too large to show."
                                : value.isNull() ? "is absent." : "is " + cut(value, VALUE_CHARS)));
        lines.add(pushed(found.get("push")));
        JsonNode checkpoint = found.path("checkpoint");
        if (checkpoint.path("has_writes").asBoolean()) {
            lines.add("Its earlier writes are summed up in a checkpoint, and aren't listed.");
        }
        String counts = found.get("counts")
                .propertyStream()
                .map(count -> "%,d %s"
                        .formatted(count.getValue().asLong(), count.getKey().replace('_', ' ')))
                .collect(Collectors.joining(", "));
        lines.add("Streamed writes since: " + (counts.isEmpty() ? "none" : counts) + ".");
        Listing writes = new Listing("writes", "saved", "offset", "kind", "effect", "id", "at", "fields");
        for (JsonNode write : found.get("writes")) {
            writes.add(write.<ObjectNode>deepCopy().put("fields", cut(write.path("fields"), CELL_CHARS)));
        }
        return String.join("\n", lines) + (writes.isEmpty() ? "" : "\n\n" + writes);
    }

    private static String pushed(JsonNode push) {
        if (push.isNull()) {
            return "The version has no push.";
        }
        String which = "%s %s (version %s, as of %s)"
                .formatted(
                        push.get("patch").asBoolean() ? "Patch" : "Push",
                        push.get("id").asText(),
                        push.get("version"),
                        push.get("as_of").asText("no stated time"));
        if (push.get("row").isNull()) {
            return which + " has no such key.";
        }
        return which
                + (push.get("replaced").asBoolean() ? " has a row that the stream has replaced: " : " has ")
                + cut(push.get("row"), VALUE_CHARS);
    }

    private static String cut(JsonNode json, int chars) {
        return Ascii.truncate(json.toString(), chars, "...");
    }
}
