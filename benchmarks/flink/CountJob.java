import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.ThreadLocalRandom;
import java.util.zip.CRC32;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.functions.RichMapFunction;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.PrimitiveArrayTypeInfo;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.connector.sink2.Sink;
import org.apache.flink.api.connector.sink2.SinkWriter;
import org.apache.flink.api.connector.sink2.WriterInitContext;
import org.apache.flink.api.connector.source.util.ratelimit.RateLimiterStrategy;
import org.apache.flink.connector.datagen.source.DataGeneratorSource;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;

/**
 * Counts messages per key. compare/workload.go defines the formats of inputs and outputs.
 * Arguments: client host, client port, messages per second, payload bytes, key count.
 */
public class CountJob {
    /** Shorter than the kernel's 1 s retransmission of a lost SYN. */
    private static final int CONNECT_TIMEOUT_MILLISECONDS = 100;

    static class KeyCounter extends RichMapFunction<byte[], byte[]> {
        private transient ValueState<Long> messageCount;

        @Override
        public void open(OpenContext context) {
            messageCount = getRuntimeContext().getState(new ValueStateDescriptor<>("messageCount", Types.LONG));
        }

        @Override
        public byte[] map(byte[] payload) throws IOException {
            long count = messageCount.value() == null ? 1 : messageCount.value() + 1;
            messageCount.update(count);
            byte[] prefix = (count + " ").getBytes(StandardCharsets.US_ASCII);
            return ByteBuffer.allocate(prefix.length + payload.length).put(prefix).put(payload).array();
        }
    }

    /** Sends each output at once, after three 32-bit integers: node index, attempt number and length. */
    static class ClientSink implements Sink<byte[]> {
        private final InetSocketAddress address;

        ClientSink(InetSocketAddress address) {
            this.address = address;
        }

        private Socket connectSocket() throws IOException {
            while (true) {
                Socket socket = new Socket();
                socket.setTcpNoDelay(true);
                try {
                    socket.connect(address, CONNECT_TIMEOUT_MILLISECONDS);
                    return socket;
                } catch (SocketTimeoutException timeout) {
                    socket.close();
                }
            }
        }

        @Override
        public SinkWriter<byte[]> createWriter(WriterInitContext context) throws IOException {
            Socket socket = connectSocket();
            int nodeIndex = Integer.getInteger("node.index");
            int attemptNumber = context.getTaskInfo().getAttemptNumber();
            return new SinkWriter<>() {
                @Override
                public void write(byte[] output, Context unused) throws IOException {
                    socket.getOutputStream().write(ByteBuffer.allocate(3 * Integer.BYTES + output.length)
                            .putInt(nodeIndex).putInt(attemptNumber).putInt(output.length).put(output).array());
                }

                @Override
                public void flush(boolean endOfInput) {}

                @Override
                public void close() throws IOException {
                    socket.close();
                }
            };
        }
    }

    static byte[] createPayload(long sequence, int payloadBytes) {
        byte[] payload = new byte[payloadBytes];
        ThreadLocalRandom.current().nextBytes(payload);
        ByteBuffer buffer = ByteBuffer.wrap(payload).putLong(sequence);
        CRC32 checksum = new CRC32();
        checksum.update(payload, 0, payloadBytes - Integer.BYTES);
        return buffer.putInt(payloadBytes - Integer.BYTES, (int) checksum.getValue()).array();
    }

    public static void main(String[] arguments) throws Exception {
        InetSocketAddress clientAddress = new InetSocketAddress(arguments[0], Integer.parseInt(arguments[1]));
        int messagesPerSecond = Integer.parseInt(arguments[2]);
        int payloadBytes = Integer.parseInt(arguments[3]);
        int keyCount = Integer.parseInt(arguments[4]);
        DataGeneratorSource<byte[]> source = new DataGeneratorSource<>(
                sequence -> createPayload(sequence, payloadBytes), Integer.MAX_VALUE,
                RateLimiterStrategy.perSecond(messagesPerSecond), PrimitiveArrayTypeInfo.BYTE_PRIMITIVE_ARRAY_TYPE_INFO);
        StreamExecutionEnvironment environment = StreamExecutionEnvironment.getExecutionEnvironment();
        environment.fromSource(source, WatermarkStrategy.noWatermarks(), "ingest")
                .keyBy(payload -> ByteBuffer.wrap(payload).getLong() % keyCount, Types.LONG)
                .map(new KeyCounter()).name("count")
                .sinkTo(new ClientSink(clientAddress));
        environment.execute("count");
    }
}
