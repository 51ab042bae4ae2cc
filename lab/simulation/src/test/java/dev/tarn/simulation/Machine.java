package dev.tarn.simulation;

/** Where a process runs. Faults of the network name machines, so that they outlast a restart. */
record Machine(String name, String region) {}
