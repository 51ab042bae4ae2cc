package dev.tarn.simulation;

import dev.tarn.client.Admin;
import dev.tarn.client.TarnClient;

/** The real client in a process of its own. */
record SimClient(SimProcess process, LogLink log, TarnClient tarn) {
    String region() {
        return process.machine.region();
    }

    Admin admin() {
        return tarn.admin();
    }
}
