package dev.tarn.verify.history;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * What one recorder's clients sent to one dataset and got back, in the order in which it happened. Any thread may add
 * to it. Several recorders may share a dataset if no two write the same key; their clocks are never compared.
 */
public final class History {
    private static final String HEADER = "{\"format\":1}";
    private static final ObjectMapper JSON = JsonMapper.builder()
            .registerSubtypes(Event.class.getPermittedSubclasses())
            .build();

    private final List<Event> events = new ArrayList<>();

    public synchronized void add(Event event) {
        events.add(event);
    }

    public synchronized List<Event> events() {
        return List.copyOf(events);
    }

    public <T extends Event> List<T> events(Class<T> kind) {
        return events().stream().filter(kind::isInstance).map(kind::cast).toList();
    }

    /** One JSON object a line. */
    public void write(Path file) {
        ObjectWriter json = JSON.writerFor(Event.class);
        try (Writer out = Files.newBufferedWriter(file)) {
            out.write(HEADER + "\n");
            for (Event event : events()) {
                out.write(json.writeValueAsString(event) + "\n");
            }
        } catch (IOException e) {
            throw new UncheckedIOException("Can't write " + file, e);
        }
    }

    public static History read(Path file) {
        try (BufferedReader in = Files.newBufferedReader(file)) {
            if (!HEADER.equals(in.readLine())) {
                throw new TarnException(ErrorCode.INVALID, file + " is not a history in a known format");
            }
            History history = new History();
            MappingIterator<Event> lines = JSON.readerFor(Event.class).readValues(in);
            while (lines.hasNextValue()) {
                history.add(lines.nextValue());
            }
            return history;
        } catch (IOException e) {
            throw new UncheckedIOException("Can't read " + file, e);
        }
    }
}
