package dev.tarn.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.concurrent.Callable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.IExecutionExceptionHandler;
import picocli.CommandLine.IParameterExceptionHandler;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Reports a failure as one line on standard error and, with --json, as the command's document. */
record Failures(Tarn options) implements IParameterExceptionHandler, IExecutionExceptionHandler {

    @Override
    public int handleParseException(ParameterException failure, String[] args) {
        CommandLine command = failure.getCommandLine();
        // Parsing may have stopped before it reached --json.
        options.json |= Arrays.asList(args).contains("--json");
        report(command, new TarnException(ErrorCode.INVALID, String.valueOf(failure.getMessage())));
        if (UnmatchedArgumentException.printSuggestions(failure, command.getErr())
                || command.getCommand() instanceof Callable) {
            command.getErr().println("See: " + command.getCommandSpec().qualifiedName() + " --help");
        } else {
            command.usage(command.getErr());
        }
        return ExitCode.USAGE;
    }

    @Override
    public int handleExecutionException(Exception failure, CommandLine command, ParseResult parsed) {
        LoggerFactory.getLogger(Failures.class).debug("The command failed", failure);
        report(command, explain(failure));
        return ExitCode.SOFTWARE;
    }

    private void report(CommandLine command, TarnException failure) {
        command.getErr().println("tarn: " + failure.getMessage().replaceAll("\\s*\\R\\s*", " "));
        if (options.json) {
            ObjectNode document = Output.object();
            document.putObject("error").put("code", failure.code().name()).put("message", failure.getMessage());
            command.getOut().println(document);
        }
    }

    private static TarnException explain(Exception failure) {
        return switch (failure) {
            case NoSuchFileException e -> new TarnException(ErrorCode.NOT_FOUND, e.getFile() + " does not exist");
            case AccessDeniedException e -> new TarnException(ErrorCode.FORBIDDEN, e.getFile() + ": permission denied");
            case FileAlreadyExistsException e -> new TarnException(ErrorCode.CONFLICT, e.getFile() + " already exists");
            case IOException e when e.getMessage() != null -> new TarnException(ErrorCode.INTERNAL, e.getMessage());
            case UncheckedIOException e when e.getCause() != null -> explain(e.getCause());
            default -> TarnException.from(failure);
        };
    }
}
