// Runs the pods of a StatefulSet as processes, from its manifest and the Dockerfile. Each pod has a network and mounts of its own, and
// a root with only the image's files and this machine's /usr. It must run as root, in namespaces that end with the test.
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { chownSync, mkdirSync, openSync, readFileSync, writeFileSync } from "node:fs";
import { request } from "node:https";

const sh = (script) => execFileSync("sh", ["-ec", script]);

/** The status and the body; the status is 0 if there was no answer. As the kubelet's probes do, it checks no certificate. */
export function https(options, body) {
  return new Promise((resolve) => {
    const noAnswer = () => resolve({ status: 0 });
    request({ rejectUnauthorized: false, agent: false, signal: AbortSignal.timeout(10_000), ...options }, (answer) =>
      answer.toArray().then((parts) => resolve({ status: answer.statusCode, body: parts.join("") }), noAnswer),
    )
      .on("error", noAnswer)
      .end(body);
  });
}

function readImage(context) {
  const lines = readFileSync(`${context}/deploy/container/Dockerfile`, "utf8").split("\n");
  const all = (word) => lines.filter((line) => line.startsWith(`${word} `)).map((line) => line.slice(word.length + 1));
  return {
    copies: all("COPY")
      .map((line) => line.split(" "))
      .map(([from, to]) => [`${context}/${from}`, to]),
    env: Object.fromEntries(all("ENV").map((line) => line.split("="))),
    user: all("USER")[0],
    entrypoint: JSON.parse(all("ENTRYPOINT")[0]),
  };
}

/** What the pods share: a bridge, names, the image, ConfigMaps by name, and each Secret's directory. */
export class Cluster {
  pods = [];
  secrets = {};
  lastAddress = 1;

  constructor(dir, context, { namespace, objects }) {
    const ofKind = (kind) => objects.filter((object) => object.kind === kind);
    Object.assign(this, { dir, namespace, image: readImage(context) });
    this.configMaps = Object.fromEntries(ofKind("ConfigMap").map((map) => [map.metadata.name, map.data]));
    for (const set of ofKind("StatefulSet")) {
      for (let ordinal = 0; ordinal < set.spec.replicas; ordinal++) this.pods.push(new Pod(this, set, ordinal));
    }
    sh("ip link set lo up; ip link add pods up type bridge; ip address add 10.99.0.1/24 dev pods");
  }

  publishNames() {
    const lines = this.pods
      .filter((pod) => pod.ip)
      .map((pod) => `${pod.ip} ${pod.host} ${pod.host}.${this.namespace}.svc\n`);
    writeFileSync(`${this.dir}/hosts`, `127.0.0.1 localhost\n${lines.join("")}`);
  }
}

class Pod {
  constructor(cluster, set, ordinal) {
    this.cluster = cluster;
    this.name = `${set.metadata.name}-${ordinal}`;
    this.host = `${this.name}.${set.spec.serviceName}`;
    this.zone = `zone-${ordinal % 3}`;
    this.spec = set.spec.template.spec;
    this.container = this.spec.containers[0];
    this.home = `${cluster.dir}/${this.name}`;
  }

  /** Makes the pod, with a new address and new emptyDirs, and starts its container. */
  async create() {
    const number = ++this.cluster.lastAddress;
    this.ip = `10.99.0.${number}`;
    this.cluster.publishNames();
    mkdirSync(`${this.home}/claim`, { recursive: true });
    chownSync(`${this.home}/claim`, this.spec.securityContext.fsGroup, this.spec.securityContext.fsGroup);
    const script = `${this.#mounts().join("\n")}\necho mounted; exec sleep infinity`;
    this.sandbox = spawn("unshare", ["--net", "--mount", "sh", "-ec", script], {
      stdio: ["ignore", "pipe", "inherit"],
    });
    await once(this.sandbox.stdout, "data");
    sh(`ip link add pod${number} up master pods type veth peer name eth0 netns ${this.sandbox.pid}
        nsenter --net -t ${this.sandbox.pid} sh -ec 'ip address add ${this.ip}/24 dev eth0; ip link set eth0 up; ip link set lo up'`);
    this.startContainer();
  }

  startContainer() {
    const { user, entrypoint } = this.cluster.image;
    const env = this.#environment();
    const args = this.container.args.map((arg) => arg.replace(/\$\((\w+)\)/g, (whole, name) => env[name] ?? whole));
    const enter = ["--net", "--mount", "-t", this.sandbox.pid, "chroot", `--userspec=${user}`, `${this.home}/root`];
    const command = [
      "/usr/bin/env",
      "-i",
      ...Object.entries(env).map((pair) => pair.join("=")),
      ...entrypoint,
      ...args,
    ];
    const log = openSync(`${this.home}/log`, "a");
    this.process = spawn("nsenter", [...enter, ...command], { stdio: ["ignore", log, log] });
    this.exited = once(this.process, "exit");
  }

  /** Returns the exit code. */
  async stopContainer(signal) {
    this.process.kill(signal);
    return (await this.exited)[0];
  }

  async delete(signal) {
    const code = await this.stopContainer(signal);
    this.sandbox.kill("SIGKILL");
    this.ip = null;
    this.cluster.publishNames();
    return code;
  }

  async passes(probe) {
    const { path, port } = this.container[probe].httpGet;
    return (await https({ host: this.ip, port: this.port(port), path })).status === 200;
  }

  port(name) {
    return this.container.ports.find((port) => port.name === name).containerPort;
  }

  /** Runs a shell command on the pod's files. */
  inspect(command) {
    return sh(`nsenter --mount -t ${this.sandbox.pid} chroot ${this.home}/root sh -c '${command}'`).toString();
  }

  log() {
    return readFileSync(`${this.home}/log`, "utf8");
  }

  #environment() {
    const fields = {
      "metadata.name": this.name,
      "metadata.namespace": this.cluster.namespace,
      "metadata.labels['topology.kubernetes.io/zone']": this.zone,
    };
    return Object.assign(
      // In place of the limit on memory, since there is no control group.
      { STREAMLIFT_JAVA_OPTS: "-Xmx512m -XX:ActiveProcessorCount=2", ...this.cluster.image.env },
      ...this.container.envFrom.map(({ configMapRef }) => this.cluster.configMaps[configMapRef.name]),
      ...this.container.env.map(({ name, value, valueFrom }) => ({
        [name]: value ?? fields[valueFrom.fieldRef.fieldPath],
      })),
    );
  }

  #mounts() {
    const bind = (from, to, how = "--bind -o ro") => `mkdir -p .${to}; mount ${how} '${from}' .${to}`;
    const volumes = this.container.volumeMounts.map(({ name, mountPath }) => {
      const volume = this.spec.volumes.find((each) => each.name === name);
      if (!volume) return bind(`${this.home}/claim`, mountPath, "--bind -o noexec");
      if (volume.secret) return bind(this.cluster.secrets[volume.secret.secretName], mountPath);
      return bind("tmpfs", mountPath, "-t tmpfs -o noexec");
    });
    return [
      `mkdir -p ${this.home}/root; mount -t tmpfs -o mode=755 tmpfs ${this.home}/root; cd ${this.home}/root`,
      "mkdir dev etc; ln -s usr/bin usr/lib usr/lib64 .",
      "for file in null random urandom; do touch dev/$file; mount --bind /dev/$file dev/$file; done",
      `touch etc/hosts; mount --bind ${this.cluster.dir}/hosts etc/hosts; echo 'hosts: files' >etc/nsswitch.conf`,
      bind("/usr", "/usr"),
      bind("proc", "/proc", "-t proc"),
      ...this.cluster.image.copies.map(([from, to]) => bind(from, to)),
      ...volumes,
    ];
  }
}
