// The OpenAPI description, checked against the standard, and a check of answers against it.
import SwaggerParser from "@apidevtools/swagger-parser";
import Ajv from "ajv/dist/2020.js";
import { ROOT } from "./cluster.js";

export const description = await SwaggerParser.validate(`${ROOT}server/src/main/resources/openapi.yaml`);

const ajv = new Ajv({ formats: { int64: true, uuid: /^[0-9a-f-]{36}$/, "date-time": /^\d{4}-\d\d-\d\dT[\d:.]+Z$/ } });

/** Clients must allow for new fields, so the description does. Here a field that it does not name is a mistake. */
(function close(part) {
  if (part?.type === "object") part.additionalProperties ??= false;
  if (part && typeof part === "object") Object.values(part).forEach(close);
})(description);

export const operationOf = (method, template) => description.paths[template][method.toLowerCase()];

export function contentOf(method, template, status) {
  const { responses } = operationOf(method, template);
  return (responses[status] ?? responses.default).content;
}

/** Null if the JSON fits. */
export function complaintsAbout(method, template, status, json) {
  return misfit(contentOf(method, template, status)["application/json"].schema, json);
}

export function misfit(schema, json) {
  return ajv.validate(schema, json) ? null : `${JSON.stringify(ajv.errors)} in ${JSON.stringify(json).slice(0, 500)}`;
}
