package dev.tarn.input;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hardwood.InputFile;
import dev.hardwood.internal.reader.Page;
import dev.hardwood.reader.ParquetFileReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ColumnPagesTest {
    @ParameterizedTest
    @CsvSource({"small-pages, 37", "small-pages, 1000", "small-pages, 1000000", "vectors, 37", "vectors, 1000000"})
    void pagesThatAreReadThroughWindowsEqualThoseOfAMappedFile(String name, int windowBytes) throws IOException {
        Path path = Path.of("src/test/resources/writers", name + ".parquet");
        InputFile mapped = InputFile.of(path);
        InputFile onHeap = InputFile.of(ByteBuffer.wrap(Files.readAllBytes(path)));
        try (ParquetFileReader file = ParquetFileReader.open(mapped, ColumnPages.DECODERS)) {
            for (int column = 0; column < file.getFileSchema().getColumnCount(); column++) {
                assertThat(pages(file, onHeap, column, windowBytes))
                        .isNotEmpty()
                        .usingRecursiveComparison()
                        .isEqualTo(pages(file, mapped, column, 0));
            }
        }
    }

    private static List<Page> pages(ParquetFileReader file, InputFile content, int column, int windowBytes)
            throws IOException {
        var chunks = file.getFileMetaData().rowGroups().stream()
                .map(group -> group.columns().get(column))
                .toList();
        List<Page> all = new ArrayList<>();
        try (ColumnPages pages = new ColumnPages(
                content, file.getFileSchema().getColumn(column), chunks, new ColumnPages.Lead(3, windowBytes))) {
            for (var page = pages.next(); page.isPresent(); page = pages.next()) {
                all.add(page.get());
            }
        }
        return all;
    }
}
