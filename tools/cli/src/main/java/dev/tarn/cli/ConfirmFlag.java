package dev.tarn.cli;

import dev.tarn.protocol.Confirmed;
import dev.tarn.protocol.TarnException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Stack;
import picocli.CommandLine.IParameterPreprocessor;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The option by which a command's checks are lifted. */
public final class ConfirmFlag {
    @Option(
            names = "--confirm",
            paramLabel = "CHECK",
            preprocessor = Bare.class,
            converter = Names.class,
            description = "Go on past the checks that refusals have named. Give each as its refusal printed it, as in"
                    + " --confirm=skipped-part,empty@41.")
    List<Confirmed> given = new ArrayList<>();

    public Confirmed checks() {
        return given.stream().reduce(Confirmed.NONE, Confirmed::and);
    }

    /** Has a bare --confirm refused as such. The word after it may be a dataset or a path, so names follow an equals sign. */
    static final class Bare implements IParameterPreprocessor {
        @Override
        @SuppressWarnings("JdkObsolete") // The interface has it.
        public boolean preprocess(Stack<String> args, CommandSpec command, ArgSpec option, Map<String, Object> info) {
            if (" ".equals(info.get("separator"))) {
                args.push("true");
            }
            return false;
        }
    }

    static final class Names implements ITypeConverter<Confirmed> {
        @Override
        public Confirmed convert(String text) {
            try {
                return Confirmed.parse(text);
            } catch (TarnException e) {
                throw new TypeConversionException(e.getMessage());
            }
        }
    }
}
