package io.streamlift.faults;

import io.streamlift.local.Os;
import io.streamlift.local.Reaper;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;

/** Plays the parts of a run side by side. Each is this command again, on cores of its own, so that one part's restarts delay no other's requests. */
record PartedRun(List<Part> parts, Path dir, PrintWriter progress) {
    /** The arguments must name the directory. Prints every part's verdict, and returns whether all passed. */
    boolean play(List<String> arguments, PrintWriter out) throws IOException, InterruptedException {
        Map<Part, Process> processes = new LinkedHashMap<>();
        try (ExecutorService readers = Executors.newVirtualThreadPerTaskExecutor();
                Reaper reaper = new Reaper()) {
            for (Part part : parts) {
                Process process = start(part, arguments);
                reaper.watch(process);
                processes.put(part, process);
                readers.execute(() -> relay(part, process));
            }
            for (Process process : processes.values()) {
                process.waitFor();
            }
        }
        List<String> results = new ArrayList<>();
        for (Part part : parts) {
            Path verdict = part.dirIn(dir).resolve(FaultRun.VERDICT);
            if (Files.exists(verdict)) {
                out.println(Files.readString(verdict));
            }
        }
        processes.forEach((part, process) -> results.add(part + ": " + resultOf(part, process)));
        boolean passed = processes.values().stream().allMatch(process -> process.exitValue() == 0);
        results.add(passed ? "\nPASSED" : "\nFAILED");
        results.forEach(out::println);
        return passed;
    }

    private String resultOf(Part part, Process process) {
        if (process.exitValue() == 0) {
            return "passed";
        }
        return Files.exists(part.dirIn(dir).resolve(FaultRun.VERDICT))
                ? "FAILED; see " + part.dirIn(dir)
                : "NO VERDICT; it exited with " + process.exitValue();
    }

    private static Process start(Part part, List<String> arguments) throws IOException {
        String cores =
                part.coresOf(Os.allowedCores()).stream().map(String::valueOf).collect(Collectors.joining(","));
        List<String> command = new ArrayList<>(List.of("taskset", "-c", cores));
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        command.add(FaultsCommand.class.getName());
        command.addAll(arguments);
        command.addAll(List.of("--part", Integer.toString(part.number())));
        ProcessBuilder builder = new ProcessBuilder(command).redirectOutput(ProcessBuilder.Redirect.DISCARD);
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        return builder.start();
    }

    private void relay(Part part, Process process) {
        try (BufferedReader lines = process.errorReader()) {
            lines.lines().forEach(line -> progress.println("[" + part.number() + "] " + line));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
