package dev.tarn.runner;

/**
 * What a job takes, as scripts/test-plan.txt states it.
 *
 * @param seconds its time on the clock, which decides its place in the queue
 * @param cores how much of the machine it fills
 * @param exclusive whether no other job may use its cores, because it enforces limits in time
 */
record Cost(int seconds, double cores, boolean exclusive) {}
