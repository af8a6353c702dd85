import assert from "node:assert/strict";
import { test } from "node:test";
import { readManifests } from "./manifests.js";

const { objects } = readManifests("../../../../../deploy/kubernetes");

/** Throws if the object breaks Kubernetes' schema. That allows unknown fields, so this returns those that it never looked at. */
async function unknownFieldsOf(object) {
  const unread = new Set();
  const watched = (value, path) => {
    if (typeof value !== "object") return value;
    const copy = Array.isArray(value) ? [] : {};
    for (const [key, child] of Object.entries(value)) {
      unread.add(`${path}/${key}`);
      copy[key] = watched(child, `${path}/${key}`);
    }
    return new Proxy(copy, { get: (target, key) => (unread.delete(`${path}/${String(key)}`), target[key]) });
  };
  const models = await import(`kubernetes-models/${object.apiVersion}/${object.kind}`);
  models[object.kind].prototype.validate.call(watched(object, ""));
  return [...unread];
}

for (const object of objects) {
  test(`the ${object.kind} ${object.metadata.name} fits its schema`, async () =>
    assert.deepEqual(await unknownFieldsOf(object), []));
}

test("a wrong value and a misspelt field would be found", async () => {
  const set = objects.find((object) => object.kind === "StatefulSet");
  await assert.rejects(unknownFieldsOf({ ...set, spec: { ...set.spec, replicas: "three" } }), /replicas/);
  assert.deepEqual(await unknownFieldsOf({ ...set, spec: { ...set.spec, replica: 3 } }), ["/spec/replica"]);
});

test("each StatefulSet has a budget, and a headless Service that names its pods before they are ready", () => {
  const named = (kind, name) => objects.find((object) => object.kind === kind && object.metadata.name === name).spec;
  for (const { metadata, spec } of objects.filter((object) => object.kind === "StatefulSet")) {
    const { labels } = spec.template.metadata;
    const { clusterIP, publishNotReadyAddresses, selector } = named("Service", spec.serviceName);
    assert.deepEqual([clusterIP, publishNotReadyAddresses, selector], ["None", true, labels]);
    assert.deepEqual(named("PodDisruptionBudget", metadata.name), {
      maxUnavailable: 1,
      selector: { matchLabels: labels },
    });
    assert.equal(spec.podManagementPolicy, "Parallel");
    assert.equal(spec.updateStrategy?.type, "OnDelete");
  }
});
