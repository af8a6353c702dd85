import { readFileSync } from "node:fs";
import { parse, parseAllDocuments } from "yaml";

/** The namespace and the objects of the kustomization in that directory. */
export function readManifests(dir) {
  const read = (file) => readFileSync(`${dir}/${file}`, "utf8");
  const { namespace, resources } = parse(read("kustomization.yaml"));
  return { namespace, objects: resources.flatMap((file) => parseAllDocuments(read(file)).map((one) => one.toJS())) };
}
