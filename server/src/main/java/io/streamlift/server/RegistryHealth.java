package io.streamlift.server;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.streamlift.registry.server.RegistryServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.Executors;
import tools.jackson.databind.json.JsonMapper;

/** {@code GET /healthz} of a registry member: 200 once it votes, and until then 503 with what it is waiting for. */
public final class RegistryHealth {
    record Health(boolean leader, String obstacle) {}

    private RegistryHealth() {}

    /** Serves until the process ends. */
    public static void serve(InetSocketAddress address, RegistryServer member) throws IOException {
        HttpServer server;
        try {
            server = HttpServer.create(address, 0, "/healthz", exchange -> answer(exchange, member));
        } catch (IOException e) {
            throw new IOException("cannot listen for HTTP on " + address + ": " + e.getMessage(), e);
        }
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.start();
    }

    private static void answer(HttpExchange exchange, RegistryServer member) throws IOException {
        try (exchange) {
            Health health = new Health(member.isLeader(), member.obstacle());
            byte[] body = JsonMapper.shared().writeValueAsBytes(health);
            exchange.getResponseHeaders().set("Content-Type", "application/json");
            exchange.sendResponseHeaders(health.obstacle.isEmpty() ? 200 : 503, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
