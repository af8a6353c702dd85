package io.streamlift.node.loop;

import io.streamlift.node.host.Host;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;

/** A host that has only a timer, which a test moves on. */
final class TimerHost {
    private record Task(long dueMillis, Runnable work) {}

    final List<Object> failedAdvice = new ArrayList<>();
    private final List<Task> tasks = new ArrayList<>();
    private long nowMillis;

    final Host host = (Host) Proxy.newProxyInstance(
            Host.class.getClassLoader(),
            new Class<?>[] {Host.class},
            (_, method, arguments) -> switch (method.getName()) {
                case "nanoTime" -> nowMillis * 1_000_000;
                case "schedule" -> tasks.add(new Task(nowMillis + (long) arguments[0], (Runnable) arguments[1]));
                case "adviceFailed" -> failedAdvice.add(arguments[0]);
                default -> throw new UnsupportedOperationException(method.getName());
            });

    void pass(long millis) {
        nowMillis += millis;
        List<Task> due =
                tasks.stream().filter(task -> task.dueMillis() <= nowMillis).toList();
        tasks.removeAll(due);
        due.forEach(task -> task.work().run());
    }
}
