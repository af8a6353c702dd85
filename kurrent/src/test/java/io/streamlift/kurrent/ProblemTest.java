package io.streamlift.kurrent;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ProblemTest {
    @Test
    void errorsHaveTheWordsByWhichThePythonClientKnowsThem() {
        assertThat(Problem.deleted("chat")).hasMessageContaining("is deleted");
        assertThat(Problem.conflict("chat", new Expectation(8), 1))
                .hasMessageEndingWith("WrongExpectedVersion. Stream: chat, Expected version: 7, Actual version: 0");
        assertThat(Problem.conflict("chat", new Expectation(8), 0)).hasMessageEndingWith("Actual version: -1");
    }
}
