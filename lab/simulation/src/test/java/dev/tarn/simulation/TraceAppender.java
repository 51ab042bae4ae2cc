package dev.tarn.simulation;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.UnsynchronizedAppenderBase;

/** Puts Tarn's warnings into the trace of this thread's schedule. An error, or a stray exception in a warning, fails it. */
public final class TraceAppender extends UnsynchronizedAppenderBase<ILoggingEvent> {
    static final ScopedValue<Scheduler> SCHEDULER = ScopedValue.newInstance();

    @Override
    protected void append(ILoggingEvent event) {
        String message = event.getFormattedMessage();
        Scheduler scheduler = SCHEDULER.get();
        scheduler.note(() -> event.getLevel() + " " + message);
        boolean foreseen = !scheduler.datasetsWithLosses.isEmpty() && message.contains("The log has lost records");
        scheduler.check(
                (foreseen || !event.getLevel().equals(Level.ERROR)) && !message.contains("java.lang."),
                () -> "Tarn logged: " + message + " " + ThrowableProxyUtil.asString(event.getThrowableProxy()));
    }
}
