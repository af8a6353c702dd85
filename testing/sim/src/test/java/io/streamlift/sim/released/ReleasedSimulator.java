package io.streamlift.sim.released;

import static java.lang.constant.ConstantDescs.CD_List;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.registry.kv.Batch;
import io.streamlift.registry.kv.Family;
import io.streamlift.registry.state.Registry;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Runs a release's own simulator from its own jars, and records what its registry does with each command. */
public final class ReleasedSimulator extends URLClassLoader {
    /** A logged command, whether it was the first after a start, the rows that the release wrote for it, and its encoded replies. */
    record Step(long position, boolean afterStart, Encoded command, Batch writes, List<Encoded> replies) {}

    /** A message in the release's encoding. */
    interface Encoded {
        byte[] bytes();
    }

    private static final ClassDesc SELF = ClassDesc.of(ReleasedSimulator.class.getName());

    private List<Step> steps = new ArrayList<>();
    private Batch writes = new Batch();
    private Object lastRegistry = new Object();

    private ReleasedSimulator(URL[] jars) {
        super(jars, ReleasedSimulator.class.getClassLoader());
    }

    static ReleasedSimulator unpack(String release, Path directory) throws IOException, InterruptedException {
        Path archive = Path.of("../releases", release, "jars.tar.xz").toAbsolutePath();
        Process tar = new ProcessBuilder("tar", "xf", archive.toString(), "-C", directory.toString()).start();
        assertThat(tar.waitFor()).as("the exit code of unpacking %s", archive).isZero();
        List<URL> jars = new ArrayList<>();
        try (var files = Files.newDirectoryStream(directory)) {
            for (Path jar : files) {
                jars.add(jar.toUri().toURL());
            }
        }
        return new ReleasedSimulator(jars.toArray(URL[]::new));
    }

    List<Step> transcriptOf(long seed) throws ReflectiveOperationException {
        steps = new ArrayList<>();
        Consumer<Object> anyResult = _ -> {};
        call(loadClass("io.streamlift.sim.swarm.Swarm"), "run", seed, seed, 1, anyResult);
        return steps;
    }

    /** Takes the place of the simulator's call of {@code Registry.apply}. */
    public static List<?> apply(Object registry, long position, Object command) throws ReflectiveOperationException {
        var release = (ReleasedSimulator) registry.getClass().getClassLoader();
        release.writes = new Batch();
        List<?> replies = (List<?>) call(registry, "apply", position, command);
        List<Encoded> encoded = new ArrayList<>();
        for (Object reply : replies) {
            Object out = release.newWriter();
            call(release.loadClass("io.streamlift.protocol.registry.RegistryCodec"), "writeReply", reply, out);
            encoded.add(contentsOf(out));
        }
        Object out = release.newWriter();
        call(command, "write", out);
        release.steps.add(
                new Step(position, !registry.equals(release.lastRegistry), contentsOf(out), release.writes, encoded));
        release.lastRegistry = registry;
        return replies;
    }

    /** Takes the place of the registry's call of {@code KeyValueStore.write}. */
    public static void write(Object store, Object batch) throws ReflectiveOperationException {
        Batch writes = ((ReleasedSimulator) store.getClass().getClassLoader()).writes;
        for (Object change : (List<?>) call(batch, "changes")) {
            Object name = call(call(change, "family"), "name");
            Family family = Registry.FAMILIES.stream()
                    .filter(each -> each.name().equals(name))
                    .findAny()
                    .orElseThrow();
            switch (change.getClass().getSimpleName()) {
                case "Put" -> writes.put(family, (byte[]) call(change, "key"), (byte[]) call(change, "value"));
                case "Delete" -> writes.delete(family, (byte[]) call(change, "key"));
                default ->
                    writes.deleteRange(family, (byte[]) call(change, "from"), (byte[]) call(change, "toExclusive"));
            }
        }
        call(store, "write", batch);
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        if (!name.startsWith("io.streamlift.") || name.equals(ReleasedSimulator.class.getName())) {
            return super.loadClass(name, resolve);
        }
        synchronized (getClassLoadingLock(name)) {
            Class<?> loaded = findLoadedClass(name);
            if (loaded != null) {
                return loaded;
            }
            return name.endsWith(".SimRegistry") || name.endsWith(".table.Writes") ? tapped(name) : findClass(name);
        }
    }

    private Class<?> tapped(String name) throws ClassNotFoundException {
        try (InputStream in = findResource(name.replace('.', '/') + ".class").openStream()) {
            ClassFile files = ClassFile.of(
                    ClassFile.ClassHierarchyResolverOption.of(ClassHierarchyResolver.ofResourceParsing(this)));
            byte[] bytes = files.transformClass(
                    files.parse(in.readAllBytes()), ClassTransform.transformingMethodBodies(ReleasedSimulator::tap));
            return defineClass(name, bytes, 0, bytes.length);
        } catch (IOException e) {
            throw new ClassNotFoundException(name, e);
        }
    }

    private static void tap(CodeBuilder code, CodeElement element) {
        String target = element instanceof InvokeInstruction call
                ? call.owner().asSymbol().displayName() + "." + call.name().stringValue()
                : "";
        switch (target) {
            case "Registry.apply" ->
                code.invokestatic(SELF, "apply", MethodTypeDesc.of(CD_List, CD_Object, CD_long, CD_Object));
            case "KeyValueStore.write" ->
                code.invokestatic(SELF, "write", MethodTypeDesc.of(CD_void, CD_Object, CD_Object));
            default -> code.with(element);
        }
    }

    private Object newWriter() throws ReflectiveOperationException {
        return loadClass("io.streamlift.protocol.wire.WireWriter")
                .getConstructor()
                .newInstance();
    }

    private static Encoded contentsOf(Object writer) throws ReflectiveOperationException {
        byte[] bytes = (byte[]) call(writer, "toByteArray");
        return () -> bytes;
    }

    /** Calls a public method of an object, or a static one of a class. */
    private static Object call(Object target, String name, Object... arguments) throws ReflectiveOperationException {
        Class<?> type = target instanceof Class<?> given ? given : target.getClass();
        Method method = Arrays.stream(type.getMethods())
                .filter(each -> each.getName().equals(name) && each.getParameterCount() == arguments.length)
                .findAny()
                .orElseThrow(() -> new NoSuchMethodException(type.getName() + "." + name));
        return method.invoke(target, arguments);
    }
}
