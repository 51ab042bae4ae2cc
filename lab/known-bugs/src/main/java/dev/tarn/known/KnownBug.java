package dev.tarn.known;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that asserts the right behaviour, and fails because of an open bug. That failure is reported as a skip.
 * Any other failure fails the run, and so does a pass.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@Test
@ExtendWith(ExpectedFailure.class)
public @interface KnownBug {
    /** The bug's id in docs/known-issues.md. */
    String value();

    /** Text that only the expected failure's message has, such as the description given to AssertJ's {@code as}. */
    String failsWith();

    /** Whether the bug rests on a race, so that a pass proves nothing and is reported as a skip too. */
    boolean racy() default false;
}
