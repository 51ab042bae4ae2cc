package dev.tarn.testing;

import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.support.descriptor.ClassSource;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;

/**
 * Empties the shared cluster after each test class. Idle replicas still poll each other, and those of all
 * classes together would swamp a small machine. JUnit finds this listener as a service.
 */
public final class DatasetSweeper implements TestExecutionListener {
    @Override
    public void executionFinished(TestIdentifier test, TestExecutionResult result) {
        if (test.getSource().orElse(null) instanceof ClassSource source
                && source.getJavaClass().getEnclosingClass() == null) {
            TestCluster.emptyShared();
        }
    }
}
