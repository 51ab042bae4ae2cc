package dev.tarn.known;

import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** JUnit Pioneer's {@code ExpectedToFail} can't tell one failed assertion from another, nor allow for a race. */
final class ExpectedFailure implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<@Nullable Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
            throws Throwable {
        KnownBug bug = call.getExecutable().getAnnotation(KnownBug.class);
        String name = "Known bug " + bug.value();
        if (bug.failsWith().isBlank()) {
            throw new IllegalArgumentException(name + " must say what its test fails with");
        }
        try {
            test.proceed();
        } catch (Exception | AssertionError failure) {
            if (!failure.toString().contains(bug.failsWith())) {
                throw failure;
            }
            throw new TestAbortedException(name + ": " + failure.getMessage(), failure);
        }
        if (bug.racy()) {
            throw new TestAbortedException(name + " did not show in this run");
        }
        throw new AssertionError(
                name + " no longer shows. If it is fixed, remove @KnownBug and its line in docs/known-issues.md.");
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<@Nullable Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
            throws Throwable {
        interceptTestMethod(test, call, context);
    }
}
