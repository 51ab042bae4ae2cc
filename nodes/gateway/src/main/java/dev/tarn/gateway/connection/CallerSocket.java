package dev.tarn.gateway.connection;

import dev.tarn.client.write.RemoteCaller;
import dev.tarn.gateway.http.HttpReply;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The other end of a connection. On Linux it asks the kernel, which goes on listening while the gateway is frozen or has
 * stopped reading. Any thread may call.
 */
public class CallerSocket implements RemoteCaller {
    private static final int TCP_ESTABLISHED = 1;
    /** The kernel counts in ticks of up to this. */
    private static final long TICK_MS = 10;

    private static final long LEAST_CHECK_MS = 5;

    final HiddenClose hiddenClose;

    private final SocketChannel channel;
    private final @Nullable TlsInput tls;
    private volatile OptionalLong deadlineNanos = OptionalLong.empty();
    private volatile boolean arrivedLate;
    private volatile long judgedBytes;

    public CallerSocket(SocketChannel channel) {
        this.channel = channel;
        tls = TlsInput.of(channel);
        // It may have waited for any time to be accepted. Until something is sent, the kernel counts from the
        // handshake.
        EpollTcpInfo info = info();
        long ageMs = info == null ? 0 : info.lastDataSent() + TICK_MS;
        hiddenClose = new HiddenClose(System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(ageMs), checkPeriodMs());
    }

    /** Says that {@link #hiddenClose} has judged all that was read so far. */
    void judgedInput() {
        judgedBytes = tls == null ? hiddenClose.readBytes() : tls.decryptedBytes();
    }

    /** Whether only reading can show a close. */
    boolean isEncrypted() {
        return tls != null;
    }

    /** For the request that is being answered, in milliseconds since 1970. */
    public void setTimes(OptionalLong deadlineMs, OptionalLong arriveByMs) {
        // The kernel's time of arrival leaves out the gateway's own delays, which hide no close.
        arrivedLate = arriveByMs.stream()
                .anyMatch(ms -> System.currentTimeMillis() > ms
                        && System.currentTimeMillis() - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - heardNanos())
                                > ms);
        long nowNanos = System.nanoTime();
        deadlineNanos = deadlineMs.stream()
                .map(ms -> Math.clamp(ms - System.currentTimeMillis(), 0, Integer.MAX_VALUE))
                .map(leftMs -> nowNanos + TimeUnit.MILLISECONDS.toNanos(leftMs))
                .findAny();
    }

    public boolean hasDeadline() {
        return deadlineNanos.isPresent();
    }

    /** A caller that has given up may since have sent its change elsewhere, and then a newer one. */
    @Override
    public Optional<TarnException> refusalIfGone() {
        OptionalLong deadline = deadlineNanos;
        if (deadline.isPresent() && System.nanoTime() - deadline.getAsLong() >= 0) {
            return Optional.of(new HttpReply.Refusal(
                    HttpResponseStatus.REQUEST_TIMEOUT,
                    "DEADLINE_PASSED",
                    "The request's deadline has passed by the gateway's clock, so nothing was changed"));
        }
        if (arrivedLate) {
            return Optional.of(
                    new HttpReply.Refusal(
                            HttpResponseStatus.REQUEST_TIMEOUT,
                            "ARRIVED_LATE",
                            "The request arrived after its Tarn-Arrive-By, so nothing was changed. Send it again with a later one"));
        }
        if (hiddenClose.isAssumed()) {
            return Optional.of(
                    TarnException.remote(
                            ErrorCode.OVERLOADED,
                            "Nothing was changed: the gateway stood still or had no room to read the pipeline on, and can't yet tell whether the caller still waits"));
        }
        EpollTcpInfo info = info();
        boolean open = channel.isActive() && !channel.isInputShutdown() && (tls == null || !tls.isClosed());
        return open && (info == null || info.state() == TCP_ESTABLISHED)
                ? Optional.empty()
                : Optional.of(Inputs.invalid("The caller has closed its end of the connection, so nothing was changed."
                        + " Keep it open until the answer comes"));
    }

    /**
     * A close can wait behind a backlog in the caller's kernel, or among bytes that are not decrypted. Nothing follows a close, so in the
     * second case the caller still waited just before its latest bytes came.
     */
    @Override
    public long doubtMs() {
        long judged = judgedBytes;
        long doubtMs = hiddenClose.doubtMs(() -> TcpCounters.receivedBytes(channel) - judged);
        EpollTcpInfo info = hasUnreadTls() ? info() : null;
        return info == null ? doubtMs : Math.max(doubtMs, info.lastDataRecv() + TICK_MS);
    }

    @Override
    public void lookAgain() {
        hiddenClose.lookAgain();
    }

    /** For a change of a dataset. Unlike a write, it can't be dated back by {@link #doubtMs}. */
    public Optional<TarnException> refusalUnlessSeen() {
        boolean inDoubt = doubtMs() > 0;
        return refusalIfGone()
                .or(() -> inDoubt
                        ? Optional.of(
                                TarnException.remote(
                                        ErrorCode.OVERLOADED,
                                        "Nothing was changed: more has come behind the request, and the gateway can't yet tell whether"
                                                + " that is the caller's close. Send the change again, and nothing else until its answer comes"))
                        : Optional.empty());
    }

    private boolean hasUnreadTls() {
        return tls != null && tls.hasUnreadBytes();
    }

    /** By {@link System#nanoTime}: the caller's latest bytes reached this machine no later than this. */
    public long heardNanos() {
        EpollTcpInfo info = info();
        long silentMs = info == null ? 0 : Math.max(0, info.lastDataRecv() - TICK_MS);
        return System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(silentMs);
    }

    /** Over two round trips, within which a reply to a closed socket draws a reset. */
    final long checkPeriodMs() {
        EpollTcpInfo info = info();
        return LEAST_CHECK_MS + (info == null ? 0 : 2 * TimeUnit.MICROSECONDS.toMillis(info.rtt()));
    }

    private @Nullable EpollTcpInfo info() {
        try {
            return channel instanceof EpollSocketChannel epoll ? epoll.tcpInfo() : null;
        } catch (ChannelException closed) {
            return null;
        }
    }
}
