package io.streamlift.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.StreamliftClient;
import io.streamlift.gateway.Gateway;
import io.streamlift.gateway.access.Authenticator;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.registry.Fitness;
import io.streamlift.protocol.registry.Readiness;
import io.streamlift.protocol.registry.WaveStatus;
import io.streamlift.server.metrics.NodeMetrics;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** That real answers fit the description is checked on a real cluster, by {@code api.test.js} in the system tests. */
class OpenApiTest {
    @Test
    void describesEveryRouteAndNoOther() {
        JsonNode description = new YAMLMapper().readTree(((Reply.Whole) Pages.openApi()).body());
        List<String> described = new ArrayList<>();
        description
                .get("paths")
                .forEachEntry((path, item) -> item.propertyNames().stream()
                        .filter(name -> !name.equals("parameters"))
                        .forEach(method -> described.add(
                                method.toUpperCase(Locale.ROOT) + " " + path + inputsOf(item.get(method)))));

        Routes routes = new Routes(
                new Gateway(Authenticator.open(), StreamliftClient::connect, () -> false), NodeMetrics::none);

        assertThat(routes.table)
                .as("the routes, which src/main/resources/openapi.yaml must describe")
                .map(route -> route.method() + " " + route.template() + inputs(route.parameters(), route.readsBody()))
                .containsExactlyInAnyOrderElementsOf(described);
    }

    @Test
    void listsEveryStateThatAnAnswerCanHave() {
        JsonNode description = new YAMLMapper().readTree(((Reply.Whole) Pages.openApi()).body());
        List<Set<String>> described = description.findValues("enum").stream()
                .map(words -> words.valueStream().map(JsonNode::asString).collect(Collectors.toSet()))
                .toList();

        assertThat(described)
                .contains(
                        wordsOf(WaveStatus.State.values()),
                        wordsOf(NodeInfo.State.values()),
                        wordsOf(Readiness.values()),
                        wordsOf(Fitness.values()));
    }

    private static Set<String> wordsOf(Enum<?>[] constants) {
        return Stream.of(constants)
                .map(each -> each.name().toLowerCase(Locale.ROOT))
                .collect(Collectors.toSet());
    }

    private static String inputsOf(JsonNode operation) {
        List<String> parameters = operation
                .path("parameters")
                .valueStream()
                .filter(parameter -> parameter.path("in").asString("").equals("query"))
                .map(parameter -> parameter.get("name").asString())
                .toList();
        return inputs(parameters, operation.has("requestBody"));
    }

    private static String inputs(List<String> parameters, boolean body) {
        return " " + parameters.stream().sorted().toList() + (body ? " with a body" : "");
    }
}
