package dev.tarn.log;

/**
 * The space on one broker.
 *
 * @param name for people
 */
public record BrokerDisk(String name, String region, long freeBytes, long totalBytes) {}
