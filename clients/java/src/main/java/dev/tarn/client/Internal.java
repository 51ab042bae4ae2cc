package dev.tarn.client;

import java.lang.annotation.Documented;

/** Marks a member that is public only for the client's own packages. Any release may change it. */
@Documented
public @interface Internal {}
