package dev.tarn.broker;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.Utils;

/** One connection to a port of a test's own log node, for requests that no client would make just so. */
final class RawCaller implements AutoCloseable {
    private final Socket socket;
    private final String name;

    RawCaller(int port, String name) throws IOException {
        this.name = name;
        socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.setSoTimeout((int) LogCluster.PATIENCE.toMillis());
        socket.setTcpNoDelay(true);
    }

    AbstractResponse call(AbstractRequest request) throws IOException {
        RequestHeader header = new RequestHeader(request.apiKey(), request.version(), name, 1);
        byte[] bytes = Utils.toArray(request.serializeWithHeader(header));
        begin(bytes.length, bytes);
        DataInputStream in = new DataInputStream(socket.getInputStream());
        return AbstractResponse.parseResponse(ByteBuffer.wrap(in.readNBytes(in.readInt())), header);
    }

    /** Sends the start of a request of that size. */
    void begin(int size, byte[] start) throws IOException {
        socket.getOutputStream()
                .write(ByteBuffer.allocate(Integer.BYTES + start.length)
                        .putInt(size)
                        .put(start)
                        .array());
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
