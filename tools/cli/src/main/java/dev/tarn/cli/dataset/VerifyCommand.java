package dev.tarn.cli.dataset;

import static dev.tarn.client.TarnClient.await;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tarn.cli.AdminCommand;
import dev.tarn.client.Admin;
import dev.tarn.client.VerifyReport;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "verify", description = "Compare all live replicas in all regions, and name those that differ.")
public final class VerifyCommand extends AdminCommand {
    @Parameters(paramLabel = "NAME", description = "The dataset.")
    String name;

    @Override
    protected void run(Admin admin) {
        VerifyReport report = await(admin.verify(name));
        ObjectNode document = new ObjectMapper().valueToTree(report);
        print(
                document.put("ok", report.clean()),
                describe(report)
                        + (report.down().isEmpty()
                                ? ""
                                : "\nThese servers are down, and were left out: " + String.join(", ", report.down())));
        if (!report.clean()) {
            markFailed();
        }
    }

    private String describe(VerifyReport report) {
        String subject = name + ", version " + report.version();
        if (report.clean()) {
            return subject + ": " + report.compared() + " replicas agree on " + report.keys() + " keys.";
        }
        return subject + ", failed the comparison:" + lines(report.differing(), "differs")
                + lines(report.unchecked(), "could not be checked");
    }

    private static String lines(List<VerifyReport.Finding> findings, String verdict) {
        return findings.stream()
                .map(found -> "\n  " + found.server() + ", partition " + found.partition() + ", " + verdict + ": "
                        + found.detail())
                .collect(Collectors.joining());
    }
}
