package io.streamlift.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URL;
import java.net.URLClassLoader;
import org.junit.jupiter.api.Test;
import org.opentest4j.AssertionFailedError;
import org.opentest4j.TestAbortedException;

class ClassPreloaderTest {
    @Test
    void oneClassBringsTheRestOfItsJar() throws Exception {
        URL jar =
                AssertionFailedError.class.getProtectionDomain().getCodeSource().getLocation();
        try (var loader = new URLClassLoader(new URL[] {jar}, null) {
            boolean hasTheOther() {
                return findLoadedClass(TestAbortedException.class.getName()) != null;
            }
        }) {
            Class<?> member = loader.loadClass(AssertionFailedError.class.getName());
            assertThat(loader.hasTheOther()).isFalse();

            ClassPreloader.loadJarOf(member, () -> {});
            assertThat(loader.hasTheOther()).isTrue();
        }
    }
}
