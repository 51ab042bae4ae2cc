package dev.tarn.client;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.lang.module.ModuleDescriptor.Version;
import org.apache.avro.Schema;

/** Refuses an application's library that is too old, which would otherwise fail later with a missing method. */
final class SharedLibraries {
    private SharedLibraries() {}

    static void check() {
        require("jackson-core", JsonParser.class, "2.17");
        require("jackson-databind", JsonNode.class, "2.17");
        require("Avro", Schema.class, "1.12");
    }

    /** A jar that merges its libraries has lost their versions, and may give its own in their place. */
    private static void require(String library, Class<?> member, String oldest) {
        String found = member.getPackage().getImplementationVersion();
        String title = member.getPackage().getImplementationTitle();
        if (found != null
                && title != null
                && title.matches("(?i)(Apache )?" + library)
                && Version.parse(found).compareTo(Version.parse(oldest)) < 0) {
            throw new TarnException(
                    ErrorCode.INVALID,
                    "Tarn needs " + library + " " + oldest + " or later, and this application has " + found);
        }
    }
}
