package io.streamlift.sim.world;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Named endpoints, and a {@link Wire} in each direction between any two. */
public final class Network {
    /** Somewhere that messages come from and go to: a node's machine, a client's, or the registry. */
    public static final class Endpoint {
        private final String name;
        private final Map<Endpoint, Wire> wires = new LinkedHashMap<>();

        private Endpoint(String name) {
            this.name = name;
        }

        public Wire to(Endpoint other) {
            return requireNonNull(wires.get(other));
        }

        @Override
        public String toString() {
            return name;
        }
    }

    private final World world;
    private final Dice dice;
    private final List<Endpoint> endpoints = new ArrayList<>();

    public Network(World world) {
        this.world = world;
        this.dice = world.forkDice();
    }

    public Endpoint add(String name) {
        Endpoint added = new Endpoint(name);
        endpoints.add(added);
        for (Endpoint other : endpoints) {
            added.wires.put(other, new Wire(world, dice));
            other.wires.put(added, new Wire(world, dice));
        }
        return added;
    }

    public List<Endpoint> endpoints() {
        return List.copyOf(endpoints);
    }

    public void setWeather(Weather weather) {
        endpoints.forEach(from -> from.wires.values().forEach(wire -> wire.setWeather(weather)));
    }

    /** When the last message arrives that bad weather has held back so far. Healing does not hurry it. */
    public long lateUntilNanos() {
        return endpoints.stream()
                .flatMap(from -> from.wires.values().stream())
                .mapToLong(Wire::lateUntilNanos)
                .max()
                .orElse(0);
    }

    /** Ends every cut and all bad weather. */
    public void heal() {
        endpoints.forEach(from -> from.wires.values().forEach(Wire::heal));
    }
}
