package io.streamlift.sim.known;

import io.streamlift.sim.world.Violation;
import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/**
 * For the tests of bugs that are still open. It prints each test's verdict for {@code bin/known-issues}, and lets none
 * fail. Only a failed assertion counts as the bug, so a test checks its set-up with assumptions.
 */
public final class ExpectedToFail implements InvocationInterceptor {
    private static final int MAX_DETAIL_CHARS = 200;

    @Override
    public void interceptTestMethod(
            Invocation<@Nullable Void> invocation, ReflectiveInvocationContext<Method> call, ExtensionContext context) {
        String test = call.getTargetClass().getSimpleName() + "."
                + call.getExecutable().getName();
        try {
            invocation.proceed();
            report("PASSED", test, "if its bug is fixed, make it an ordinary test");
        } catch (Throwable failure) {
            // A violation is the simulator's own, as when a step of the scenario never happens.
            boolean isTheBug = failure instanceof AssertionError && !(failure instanceof Violation);
            report(isTheBug ? "still there" : "NOT SET UP", test, isTheBug ? "" + failure.getMessage() : "" + failure);
        }
    }

    private static void report(String verdict, String test, String detail) {
        String line = detail.strip().replaceAll("\\s+", " ");
        System.out.printf(
                "Known issue: %-12s %s: %s%n",
                verdict, test, line.substring(0, Math.min(line.length(), MAX_DETAIL_CHARS)));
    }
}
