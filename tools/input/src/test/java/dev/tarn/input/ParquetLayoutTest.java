package dev.tarn.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Layouts and types that Spark doesn't write. The files come from parquet-java's example writer. */
class ParquetLayoutTest {
    @Test
    void listsOfTwoLevels() {
        assertThat(rows("two-level-lists"))
                .containsExactly(
                        "{'ints':null,'pairs':[],'ones':null,'grid':null}",
                        "{'ints':[],'pairs':[],'ones':[],'grid':[]}",
                        "{'ints':[1,2],'pairs':[{'a':3,'b':null},{'a':4,'b':'x'}],'ones':[{'a':null},{'a':5}],"
                                + "'grid':[[],[6,7]]}");
    }

    @Test
    void repeatedFieldsOutsideAList() {
        assertThat(rows("bare-primitive")).containsExactly("{'ints':[]}", "{'ints':[1,2]}");
        assertThat(rows("bare-repeated"))
                .containsExactly(
                        "{'ints':[],'items':[],'m':null}",
                        "{'ints':[1,2],'items':[{'name':null,'tags':[]},{'name':'n','tags':['a','b']}],'m':{'k':3}}");
    }

    @Test
    void annotatedTypes() {
        assertThat(rows("annotations"))
                .containsExactly("{'u32':4294967295,'u64':'18446744073709551615',"
                        + "'uuid':'00112233-4455-6677-8899-aabbccddeeff','day':'1969-12-31','time':'00:00:01.5',"
                        + "'money':'-1.50','instant':'1969-12-31T00:00:00.000000001Z','nan':'NaN','empty':'',"
                        + "'absent':null,'days':[{'key':'1970-01-02','value':true}]}");
    }

    /** These files come from PyArrow, with the numbers and the metadata that Spark would write. */
    @Test
    void refusesAncientTimesInSparksOldCalendar() {
        for (String name : List.of("spark2-ancient-date", "legacy-ancient-timestamp", "legacy-ancient-int96")) {
            assertThatThrownBy(() -> rows(name), name).hasMessageContainingAll("row 1", "column at", "calendar");
        }
        assertThat(rows("spark2-recent-date")).containsExactly("{'at':'1582-10-15'}");
        assertThat(rows("spark3-ancient-date")).containsExactly("{'at':'0001-01-01'}");
    }

    private static Collection<String> rows(String name) {
        return Loaded.from(Loaded.keyedBy("id"), Path.of("src/test/resources", name + ".parquet"))
                .rows()
                .values();
    }
}
