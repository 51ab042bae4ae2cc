package dev.tarn.broker;

import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** A test that runs only with {@code -Dtarn.long=true}. */
@Retention(RetentionPolicy.RUNTIME)
@Test
@EnabledIfSystemProperty(named = "tarn.long", matches = "true")
@interface LongTest {}
