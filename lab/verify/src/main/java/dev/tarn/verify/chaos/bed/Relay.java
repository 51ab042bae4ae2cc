package dev.tarn.verify.chaos.bed;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Passes one direction of a connection on over a route. Both channels are on one event loop. */
final class Relay extends ChannelInboundHandlerAdapter {
    private static final int WINDOW_BYTES = 4 << 20;
    /** Linux waits this long beyond a round trip. */
    private static final long RESEND_MS = 200;

    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** Without bytes, it is the end of the stream, which is delayed and cut like the rest. */
    private record Packet(byte @Nullable [] bytes, long dueNanos) {}

    private final Channel source;
    private final Channel target;
    private final Route route;
    private final Queue<Packet> underWay = new ArrayDeque<>();
    private long bytesUnderWay;

    Relay(Channel source, Channel target, Route route) {
        this.source = source;
        this.target = target;
        this.route = route;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        count(bytes.readableBytes());
        send(ByteBufUtil.getBytes(bytes));
        bytes.release();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        end();
    }

    void end() {
        send(null);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }

    private void send(byte @Nullable [] bytes) {
        long delayMs = route.delayMs;
        for (long resendMs = RESEND_MS + 2 * delayMs;
                ThreadLocalRandom.current().nextDouble() < route.loss;
                resendMs *= 2) {
            delayMs += resendMs;
        }
        underWay.add(new Packet(bytes, System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(delayMs)));
        if (underWay.size() == 1) {
            deliver();
        }
    }

    private void deliver() {
        for (Packet packet = underWay.peek(); packet != null; packet = underWay.peek()) {
            long waitNanos = route.cut ? RETRY_NANOS : packet.dueNanos() - System.nanoTime();
            if (waitNanos > 0) {
                source.eventLoop().schedule(this::deliver, waitNanos, TimeUnit.NANOSECONDS);
                return;
            }
            underWay.remove();
            if (packet.bytes() == null) {
                target.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
            } else {
                int size = packet.bytes().length;
                target.writeAndFlush(Unpooled.wrappedBuffer(packet.bytes())).addListener(written -> count(-size));
            }
        }
    }

    private void count(int bytes) {
        bytesUnderWay += bytes;
        source.config().setAutoRead(bytesUnderWay < WINDOW_BYTES);
    }
}
