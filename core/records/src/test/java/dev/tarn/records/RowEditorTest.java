package dev.tarn.records;

import static dev.tarn.records.Fixtures.assertRefused;
import static dev.tarn.records.Fixtures.codec;
import static dev.tarn.records.Fixtures.encode;
import static dev.tarn.records.Fixtures.json;
import static dev.tarn.records.Fixtures.record;
import static dev.tarn.records.Fixtures.row;
import static dev.tarn.records.Fixtures.text;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.FieldUpdates;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.View;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RowEditorTest {
    private static final String TIER = "tier {'type':'enum','name':'T','default':'FREE','symbols':['FREE'%s]}";
    private static final String FULL =
            row("views ['null','long']", "v ['null',{'type':'array','items':'float'}]", TIER.formatted(",'GOLD'"));
    private static final String SHORT = row("views ['null','long']", TIER.formatted(""));

    @Test
    void aSetUnderAShorterSchemaErasesNoFieldAndNoSymbol() {
        DatasetCodec restored = codec(FULL, SHORT, FULL + " ");
        byte[] row = mixedRow();
        assertThat(text(codec(FULL, SHORT), row)).isEqualTo("{'views':2,'tier':'FREE'}");
        assertThat(text(restored, row)).isEqualTo("{'views':2,'v':[3.0],'tier':'GOLD'}");
        View dot = new View.Score("v", View.Metric.DOT, new float[] {2});
        assertThat(ByteBuffer.wrap(restored.view(dot).apply(ByteBuffer.wrap(row)))
                        .getFloat())
                .isEqualTo(6);
    }

    @Test
    void aDamagedMixedRowIsRefusedOrReadable() {
        DatasetCodec restored = codec(FULL, SHORT, FULL + " ");
        Random random = new Random(5);
        int refused = 0;
        for (int i = 0; i < 5000; i++) {
            byte[] row = mixedRow();
            row[random.nextInt(row.length)] = (byte) (random.nextBoolean() ? random.nextInt(8) : random.nextInt());
            try {
                restored.values().validate(ByteBuffer.wrap(row));
            } catch (TarnException e) {
                refused++;
                continue;
            }
            assertThat(Json.parse(restored.values().reader().toJson(row))).hasSize(3);
        }
        assertThat(refused).isBetween(1000, 4500);
    }

    @Test
    void sumsStartFromTheDefaultAndStopAtTheLimit() {
        DatasetCodec codec =
                codec(row("i 'int'", "n ['null','long']", "f 'float','default':1.5", "s ['null','string']"));
        RowEditor row = codec.updates().edit(null, List.of(1));
        for (int i = 0; i < 2; i++) {
            codec.updates()
                    .amounts(json("{'i':2000000000,'n':-9000000000000000000,'f':0.25}"))
                    .getFieldsMap()
                    .forEach((name, amount) ->
                            row.add(codec.updates().total(new FieldPart(1, name, amount.asReadOnlyByteBuffer()))));
        }
        assertThat(text(codec, row.build())).isEqualTo("{'i':2147483647,'n':-9223372036854775808,'f':2.0,'s':null}");
        assertRefused(() -> codec.updates().amounts(json("{'s':1}")), "'s'", "added to");
        assertRefused(() -> codec.updates().amounts(json("{'i':0.5}")), "'i'");
        assertRefused(() -> codec.updates().amounts(json("{'f':'NaN'}")), "finite");
    }

    @Test
    void appendedItemsKeepTheirOwnSchemas() {
        String list = "l ['null',{'type':'array','items':%s}]";
        String wide = row(list.formatted(record("I", "n 'int'", "why ['null','string']")));
        String narrow = row(list.formatted(record("I", "n 'int'")));
        DatasetCodec codec = codec(wide, narrow, wide + " ");
        byte[] base = encode(codec(wide), "{'l':[{'n':1,'why':'a'},{'n':2,'why':'b'}]}");
        List<FieldPart> appends = Stream.of(3, 4)
                .map(n -> codec(wide, narrow).updates().items(json("{'l':[{'n':" + n + "}]}")))
                .map(items -> new FieldPart(2, "l", items.getFieldsOrThrow("l").asReadOnlyByteBuffer()))
                .toList();
        List<FieldPart> joined = codec.updates().concat(appends, 5);
        assertThat(joined).hasSize(1);
        assertThat(codec.updates().count(joined.get(0))).isEqualTo(2);

        RowEditor row = codec.updates().edit(ByteBuffer.wrap(base), List.of(2));
        row.append(joined, 3);

        codec.values().validate(ByteBuffer.wrap(row.build()));
        assertThat(text(codec, row.build()))
                .isEqualTo("{'l':[{'n':2,'why':'b'},{'n':3,'why':null},{'n':4,'why':null}]}");
        assertRefused(() -> codec.updates().items(json("{'l':null}")), "not null");
    }

    @Test
    void anOrderColumnComparesAsItsValuesDo() {
        DatasetCodec codec = codec(row("s 'string'", "t ['null','double']"));
        OrderColumn order = codec.orderColumn("t");
        assertThat(Stream.of(-1e9, -0.5, 0.0, 1e-9, 7.0).map(order::of).toList())
                .isSorted()
                .doesNotHaveDuplicates();
        assertThat(order.ofValue(ByteBuffer.wrap(encode(codec, "{'s':'x','t':-0.0}"))))
                .hasValue(order.of(0));
        assertThat(order.ofValue(ByteBuffer.wrap(encode(codec, "{'s':'x'}")))).isEmpty();
        assertRefused(() -> OrderColumn.check(Schemas.parse(row("t 'string'")), "t"), "'t'", "a number or a time");
    }

    private static byte[] mixedRow() {
        UpdateCodec updates = codec(FULL, SHORT).updates();
        FieldUpdates set = updates.fromJson(json("{'views':2}"));
        return updates.merge(encode(codec(FULL), "{'views':1,'v':[3],'tier':'GOLD'}"), List.of(set));
    }
}
