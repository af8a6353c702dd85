package io.streamlift.system;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The container image and the manifests, as far as they can be tried without a container engine. See docs/operations/kubernetes.md. */
class KubernetesTest {
    @Test
    void theManifestsFitTheirSchema() throws Exception {
        NodeJs.install();
        NodeJs.run("kubernetes/schema.test.js", Map.of());
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void thePodsStartAreUpdatedAndOutlastACrash(@TempDir Path home, @TempDir Path scratch) throws Exception {
        NodeJs.install();
        NodeJs.runIsolated(
                "kubernetes/pods.test.js",
                Map.of("INSTALLED", Installation.in(home).home().toString(), "SCRATCH", scratch.toString()));
    }
}
