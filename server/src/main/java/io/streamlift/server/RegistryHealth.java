package io.streamlift.server;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.streamlift.protocol.tls.Tls;
import io.streamlift.registry.server.RegistryServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/** {@code GET /healthz} of a registry member: 200 once it votes, and until then 503 with what it is waiting for. */
public final class RegistryHealth {
    private static final JsonFactory JSON = new JsonFactory();

    private RegistryHealth() {}

    /** Serves until the process ends. */
    public static void serve(InetSocketAddress address, @Nullable Tls tls, RegistryServer member) throws IOException {
        HttpServer server;
        try {
            server = tls == null ? HttpServer.create(address, 0) : secured(address, tls);
        } catch (IOException e) {
            throw new IOException("cannot listen for HTTP on " + address + ": " + e.getMessage(), e);
        }
        server.createContext("/healthz", exchange -> answer(exchange, member));
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.start();
    }

    private static HttpServer secured(InetSocketAddress address, Tls tls) throws IOException {
        HttpsServer server = HttpsServer.create(address, 0);
        server.setHttpsConfigurator(new HttpsConfigurator(tls.context()));
        return server;
    }

    private static void answer(HttpExchange exchange, RegistryServer member) throws IOException {
        try (exchange) {
            String obstacle = member.obstacle();
            ByteArrayOutputStream body = new ByteArrayOutputStream();
            try (JsonGenerator out = JSON.createGenerator(ObjectWriteContext.empty(), body)) {
                out.writeStartObject();
                out.writeBooleanProperty("leader", member.isLeader());
                out.writeStringProperty("obstacle", obstacle);
                out.writeEndObject();
            }
            exchange.getResponseHeaders().set("Content-Type", "application/json");
            exchange.sendResponseHeaders(obstacle.isEmpty() ? 200 : 503, body.size());
            body.writeTo(exchange.getResponseBody());
        }
    }
}
