package dev.tarn.verify.chaos.bed;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Replaces host names with addresses of the same length in a broker's replies to a producer. A JVM has only one view of
 * names, so this is how producers in one process can stand in different regions.
 */
final class HostRewriter extends LengthFieldBasedFrameDecoder {
    private final Map<String, String> addresses;

    HostRewriter(Map<String, String> addresses) {
        super(Integer.MAX_VALUE, 0, Integer.BYTES);
        addresses.forEach((host, address) -> checkArgument(host.length() == address.length()));
        this.addresses = addresses;
    }

    @Override
    protected @Nullable Object decode(ChannelHandlerContext context, ByteBuf in) throws Exception {
        ByteBuf frame = (ByteBuf) super.decode(context, in);
        if (frame == null) {
            return null;
        }
        String reply = frame.toString(ISO_8859_1);
        frame.release();
        for (Map.Entry<String, String> host : addresses.entrySet()) {
            reply = reply.replace(host.getKey(), host.getValue());
        }
        return Unpooled.copiedBuffer(reply, ISO_8859_1);
    }
}
