package dev.tarn.net;

import io.netty.util.concurrent.DefaultThreadFactory;

/** A thread would otherwise take the class loader of whichever caller first needs it, which may not see Tarn's classes. */
final class DaemonThreads extends DefaultThreadFactory {
    DaemonThreads(String name) {
        super(name, true);
    }

    @Override
    public Thread newThread(Runnable task) {
        Thread thread = super.newThread(task);
        thread.setContextClassLoader(DaemonThreads.class.getClassLoader());
        return thread;
    }
}
