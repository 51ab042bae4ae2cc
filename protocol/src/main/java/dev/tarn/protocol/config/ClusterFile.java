package dev.tarn.protocol.config;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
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
        for (NodeConfig node : cluster.nodes()) {
            text.append(format(node, folderOf(file)));
        }
        Path draft = file.resolveSibling(file.getFileName() + ".new");
        Files.deleteIfExists(draft);
        Files.writeString(draft, text, StandardOpenOption.CREATE_NEW, StandardOpenOption.SYNC);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }

    private static ClusterConfig parse(JsonNode root, Path folder) {
        Settings top = new Settings(root, "the file");
        int format = top.integer("format", 1, Integer.MAX_VALUE);
        if (format > FORMAT) {
            throw new IllegalArgumentException(
                    "format " + format + " needs a newer Tarn; this release reads format " + FORMAT);
        }
        top.allowOnly(List.of("format", "id", "nodes"));
        List<NodeConfig> nodes = new ArrayList<>();
        for (JsonNode table : top.tables("nodes")) {
            String label = "node " + table.path("name").asText("number " + (nodes.size() + 1));
            nodes.add(parseNode(new Settings(table, label), folder));
        }
        NodeClashes.check(nodes);
        return new ClusterConfig(top.name("id"), List.copyOf(nodes));
    }

    private static NodeConfig parseNode(Settings node, Path folder) {
        node.allowOnly(List.of("name", "role", "region", "zone", "host", "listen", "port", "dir"));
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
                folder.resolve(node.text("dir", "data/" + name)).normalize().toString());
    }

    private static String format(NodeConfig node, Path folder) {
        Path dir = Path.of(node.dir());
        return "\n[[nodes]]"
                + "\nname = " + quote(node.name())
                + "\nrole = " + quote(node.role())
                + "\nregion = " + quote(node.region())
                + "\nzone = " + quote(node.zone())
                + "\nhost = " + quote(node.host())
                + (node.listen().equals(node.host()) ? "" : "\nlisten = " + quote(node.listen()))
                + "\nport = " + node.port()
                + "\ndir = " + quote(dir.startsWith(folder) ? folder.relativize(dir) : dir)
                + "\n";
    }

    private static String quote(Object value) {
        // A JSON string is also a TOML string.
        return TextNode.valueOf(value.toString()).toString();
    }

    private static Path folderOf(Path file) {
        return Objects.requireNonNull(file.toAbsolutePath().normalize().getParent());
    }
}
