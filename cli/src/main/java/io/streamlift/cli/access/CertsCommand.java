package io.streamlift.cli.access;

import static io.streamlift.cli.session.Usage.require;

import io.streamlift.authority.Authority;
import io.streamlift.authority.Holder;
import io.streamlift.cli.session.Output;
import io.streamlift.cli.session.Target;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.ServerCertificate;
import io.streamlift.protocol.tls.Role;
import io.streamlift.protocol.tls.Tls;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "certs",
        header = "Make, renew and check a cluster's certificates.",
        description = "Each holder gets a directory, DIR/NAME, to be copied to its machine and named with --tls."
                + " Applications need only DIR/ca.pem and a token. DIR/ca.key goes to no server: keep it safe.",
        footer = {
            "%nExample:",
            "  streamlift certs create --dir certs --registry r1=10.0.0.1 r2=10.0.0.2 r3=10.0.0.3 \\",
            "    --node n1=10.0.0.11,n1.example.com n2=10.0.0.12",
            "  streamlift certs add --dir certs --node n3=10.0.0.13"
        })
public final class CertsCommand {
    static final class Holders {
        @Option(names = "--dir", required = true, paramLabel = "DIR", description = "Where the authority lives.")
        Path dir;

        @Option(
                names = "--node",
                arity = "1..*",
                paramLabel = "NAME[=HOST,...]",
                description = "The hosts are those by which HTTP and gRPC clients know it. Loopback is included.")
        List<String> nodes = new ArrayList<>();

        @Option(names = "--registry", arity = "1..*", paramLabel = "NAME[=HOST,...]", description = "Its members.")
        List<String> members = new ArrayList<>();

        @Option(
                names = "--operator",
                arity = "1..*",
                paramLabel = "NAME",
                description = "A client with every right, to make tokens with. 'create' makes one in any case.")
        List<String> operators = new ArrayList<>();

        @Option(names = "--days", paramLabel = "N", description = "How long they last. Default: ${DEFAULT-VALUE}.")
        int days = Authority.USUAL_DAYS;

        List<Holder> all() {
            List<Holder> all = named();
            require(!all.isEmpty(), "say who needs a certificate, with --node, --registry or --operator");
            return all;
        }

        List<Holder> named() {
            List<Holder> all = new ArrayList<>();
            nodes.forEach(text -> all.add(parse(Role.NODE, text)));
            members.forEach(text -> all.add(parse(Role.REGISTRY, text)));
            operators.forEach(text -> all.add(parse(Role.OPERATOR, text)));
            require(all.stream().map(Holder::name).distinct().count() == all.size(), "each holder needs its own name");
            require(days >= 2, "a certificate must last 2 days or more");
            return all;
        }

        private static Holder parse(Role role, String text) {
            String[] parts = text.split("=", 2);
            return new Holder(role, parts[0], parts.length == 1 ? List.of() : List.of(parts[1].split(",", -1)));
        }
    }

    record Loaded(String name, String role, String expires, boolean expired) {}

    record Issued(String name, String role, String dir, String expires) {}

    @Command(header = "Make a new authority, and certificates from it.")
    void create(@Mixin Holders holders, @Mixin Output output) {
        if (holders.operators.isEmpty()) {
            holders.operators.add("operator");
        }
        List<Holder> all = holders.all();
        issue(Authority.create(holders.dir), all, holders.days, output);
    }

    @Command(
            header = "Make more certificates, or renew some.",
            description =
                    "A running server loads its directory within seconds of a change. No other server need be told.")
    void add(
            @Mixin Holders holders,
            // Replaces certificates. Off, so that a repeated command overwrites no key. Turn it on before they expire.
            // Nothing was measured, and it has no journal entry.
            @Option(
                            names = "--renew",
                            description = "Replace those that exist, or all if none is named. Each keeps its hosts,"
                                    + " unless others are given.")
                    boolean renew,
            @Mixin Output output) {
        Authority authority = Authority.open(holders.dir);
        List<Holder> all = renew && holders.named().isEmpty()
                ? authority.holders()
                : holders.all().stream()
                        .map(holder -> completed(holder, authority, renew))
                        .toList();
        issue(authority, all, holders.days, output);
    }

    @Command(
            header = "Show when the certificate that each server has loaded expires.",
            description = "Exits 1 if any has. Run it after a renewal, to see that every server has the new one.")
    int status(@Mixin Target target, @Mixin Output output) {
        RegistryReply.Certificates reported =
                target.ask(new AdminRequest.ListCertificates(), RegistryReply.Certificates.class);
        Set<ServerCertificate> expired = Set.copyOf(reported.expired());
        List<Loaded> all = reported.certificates().stream()
                .map(one -> new Loaded(
                        one.name(),
                        one.role().unit(),
                        Instant.ofEpochMilli(one.expiryMillis()).toString(),
                        expired.contains(one)))
                .toList();
        output.print(
                Map.of("certificates", all),
                Output.table(
                        "NAME,ROLE,EXPIRES,STATE",
                        all,
                        one -> List.of(one.name, one.role, one.expires, one.expired ? "expired" : "valid")));
        return expired.isEmpty() ? 0 : 1;
    }

    /** Gives a holder that is named without hosts those of its present certificate. */
    private static Holder completed(Holder named, Authority authority, boolean renew) {
        Holder present = authority.holder(named.name()).orElse(null);
        if (present == null) {
            return named;
        }
        require(renew, named.name() + " has a certificate already; --renew replaces it");
        return named.hosts().isEmpty() ? new Holder(named.role(), named.name(), present.hosts()) : named;
    }

    private static void issue(Authority authority, List<Holder> holders, int days, Output output) {
        List<Issued> issued = new ArrayList<>();
        for (Holder holder : holders) {
            Path home = authority.issue(holder, Duration.ofDays(days));
            Instant expiry = Tls.loadAs(holder.role(), home).expiry();
            issued.add(new Issued(holder.name(), holder.role().unit(), home.toString(), expiry.toString()));
        }
        output.print(
                Map.of("certificates", issued),
                Output.table(
                        "NAME,ROLE,DIRECTORY,EXPIRES",
                        issued,
                        one -> List.of(one.name, one.role, one.dir, one.expires)));
    }
}
