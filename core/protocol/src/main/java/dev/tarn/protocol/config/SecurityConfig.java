package dev.tarn.protocol.config;

import java.io.Serializable;
import java.util.Set;

/**
 * Where a secure cluster's certificates are, and whose this process uses.
 *
 * @param dir the folder that {@code tarn security init} made
 * @param name a node's or a user's
 * @param gateways for a node: the names of the gateways in its cluster file
 */
public record SecurityConfig(String dir, String name, boolean isNode, Set<String> gateways) implements Serializable {
    /** The user that a new cluster has, with every right. */
    public static final String FIRST_USER = "admin";

    public SecurityConfig(String dir, String name, boolean isNode) {
        this(dir, name, isNode, Set.of());
    }

    /** As the user that TARN_USER names, or else the first. */
    public static SecurityConfig in(String dir) {
        return new SecurityConfig(dir, System.getenv().getOrDefault("TARN_USER", FIRST_USER), false);
    }
}
