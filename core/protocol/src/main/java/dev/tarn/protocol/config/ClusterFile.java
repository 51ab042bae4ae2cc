package dev.tarn.protocol.config;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** Reads and writes the TOML file that lists a cluster's nodes. */
public final class ClusterFile {
    /** For a cluster whose log was the user's own Kafka, which releases up to 0.5.0 allowed. */
    private static final String HAD_KAFKA =
            "this cluster keeps its log in an existing Kafka, which can lose saved writes, and only"
                    + " releases up to 0.5.0 run it. Nothing was changed. Move to a new cluster with log nodes, under another id and in other folders."
                    + " Stop the writers, and run `tarn export NAME NAME.backup` of 0.5.0 for each dataset. On the new cluster, run"
                    + " `tarn dataset restore NAME.backup` and `tarn restore NAME NAME.backup`. See docs/operating/upgrades.md";

    private static final int FORMAT = 1;
    private static final int LAST_PORT = 65_535;
    private static final String BYTE_ORDER_MARK = "\uFEFF";
    private static final TomlMapper TOML = new TomlMapper();

    private ClusterFile() {}

    /** Every node's {@code dir} comes back absolute: a relative one starts at the file's folder. */
    public static ClusterConfig read(Path file) {
        try {
            String text = Files.readString(file);
            return parse(TOML.readTree(text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text), folderOf(file));
        } catch (NoSuchFileException e) {
            throw new TarnException(ErrorCode.NOT_FOUND, "There is no cluster file at " + file, e);
        } catch (JsonProcessingException e) {
            JsonLocation location = e.getLocation();
            String line = location == null ? "" : ", line " + location.getLineNr();
            throw new TarnException(ErrorCode.INVALID, file + line + ": " + e.getOriginalMessage(), e);
        } catch (CharacterCodingException e) {
            throw new TarnException(ErrorCode.INVALID, file + " is not UTF-8 text", e);
        } catch (IOException e) {
            throw new TarnException(ErrorCode.INVALID, "Can't read the cluster file " + file + ": " + e, e);
        } catch (IllegalArgumentException e) {
            throw new TarnException(ErrorCode.INVALID, file + ": " + e.getMessage(), e);
        }
    }

    /** Replaces the file in one step. Folders below the file's are written as relative, so that all can move. */
    public static void write(Path file, ClusterConfig cluster) throws IOException {
        StringBuilder text = new StringBuilder("format = " + FORMAT + "\nid = " + quote(cluster.id()) + "\n");
        if (cluster.security() != null) {
            text.append("security = " + quotePath(cluster.security().dir(), folderOf(file)) + "\n");
        }
        if (cluster.votersPerRegion() != 1) {
            text.append("voters = " + cluster.votersPerRegion() + "\n");
        }
        for (NodeConfig node : cluster.nodes()) {
            text.append(format(node, folderOf(file)));
        }
        replace(file, text);
    }

    private static void replace(Path file, CharSequence text) throws IOException {
        Path draft = file.resolveSibling(file.getFileName() + ".new");
        Files.deleteIfExists(draft);
        if (Files.exists(file)) {
            // For its mode.
            Files.copy(file, draft, StandardCopyOption.COPY_ATTRIBUTES);
        }
        Files.writeString(
                draft, text, StandardOpenOption.CREATE, StandardOpenOption.TRUNCATE_EXISTING, StandardOpenOption.SYNC);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }

    private static ClusterConfig parse(JsonNode root, Path folder) {
        Settings top = new Settings(root, "the file");
        int format = top.integer("format", 1, Integer.MAX_VALUE);
        if (format > FORMAT) {
            throw new IllegalArgumentException(
                    "format " + format + " needs a newer Tarn; this release reads format " + FORMAT);
        }
        if (root.has("kafka")) {
            throw new IllegalArgumentException(HAD_KAFKA);
        }
        top.allowOnly(List.of("format", "id", "security", "voters", "nodes"));
        List<NodeConfig> nodes = new ArrayList<>();
        for (JsonNode table : top.tables("nodes")) {
            String label = "node " + table.path("name").asText("number " + (nodes.size() + 1));
            nodes.add(parseNode(new Settings(table, label), folder));
        }
        NodeClashes.check(nodes);
        ClusterConfig cluster = new ClusterConfig(top.name("id"), List.copyOf(nodes));
        if (root.has("voters")) {
            cluster = cluster.withVotersPerRegion(checkVoters(top.integer("voters", 1, 3), cluster));
        }
        return root.has("security") ? cluster.securedBy(folder.resolve(top.text("security"))) : cluster;
    }

    /** Two in each region would outlast no more than one does. */
    private static int checkVoters(int count, ClusterConfig cluster) {
        if (count == 2) {
            throw new IllegalArgumentException("\"voters\" must be 1 or 3");
        }
        for (String region : cluster.regions()) {
            int logNodes = cluster.nodes(Role.LOG, region).size();
            if (logNodes > 0 && logNodes < count) {
                throw new IllegalArgumentException(
                        "\"voters\" is " + count + ", but region " + region + " has fewer log nodes");
            }
        }
        return count;
    }

    /** Adds the setting that makes a cluster secure, and keeps the rest of the file as it was written. */
    public static void addSecurity(Path file, String dir) throws IOException {
        String text = Files.readString(file).replace(BYTE_ORDER_MARK, "");
        replace(file, "security = " + quote(dir) + "\n" + text);
    }

    private static NodeConfig parseNode(Settings node, Path folder) {
        node.allowOnly(List.of("name", "role", "region", "zone", "host", "listen", "port", "dir", "aliases"));
        String name = node.name("name");
        String host = node.text("host");
        if (HostAndPort.fromString(host).hasPort()) {
            throw new IllegalArgumentException("node " + name + " has a port in its host; give it as \"port\"");
        }
        return new NodeConfig(
                name,
                node.oneOf("role", Arrays.asList(Role.values())),
                node.name("region"),
                node.text("zone", host),
                host,
                node.text("listen", host),
                node.integer("port", 1, LAST_PORT - NodeConfig.PORTS + 1),
                folder.resolve(node.text("dir", "data/" + name)).normalize().toString(),
                node.list("aliases"));
    }

    private static String format(NodeConfig node, Path folder) {
        return "\n[[nodes]]"
                + "\nname = " + quote(node.name())
                + "\nrole = " + quote(node.role())
                + "\nregion = " + quote(node.region())
                + "\nzone = " + quote(node.zone())
                + "\nhost = " + quote(node.host())
                + (node.listen().equals(node.host()) ? "" : "\nlisten = " + quote(node.listen()))
                + "\nport = " + node.port()
                + "\ndir = " + quotePath(node.dir(), folder)
                + (node.aliases().isEmpty() ? "" : "\naliases = " + Lists.transform(node.aliases(), ClusterFile::quote))
                + "\n";
    }

    private static String quotePath(String path, Path folder) {
        Path dir = Path.of(path);
        return quote(dir.startsWith(folder) ? folder.relativize(dir) : dir);
    }

    private static String quote(Object value) {
        // A JSON string is also a TOML string.
        return TextNode.valueOf(value.toString()).toString();
    }

    private static Path folderOf(Path file) {
        return Objects.requireNonNull(file.toAbsolutePath().normalize().getParent());
    }
}
