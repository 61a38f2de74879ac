//! `/openapi.json`, generated from the handlers and from the types that they read and write.

use serde_json::{Value, json};
use utoipa::OpenApi;

use super::{
    batch, changes, data, dates, groups, layout, metrics, operate, pins, portable, schemas, tokens,
};
use crate::problem;

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Ledgerline",
        description = "All-or-nothing updates across independent stores. \
            Any coordinator takes any request."
    ),
    paths(
        data::commit,
        batch::batch,
        data::lookup,
        data::resolve,
        data::read,
        dates::timestamp_at,
        pins::pin,
        pins::unpin,
        changes::changes,
        operate::status,
        operate::locks,
        operate::node,
        operate::node_locks,
        operate::drain,
        operate::bootstrap,
        operate::vouch,
        operate::vouch_rebooted,
        operate::vouch_torn,
        operate::clear_loss,
        operate::digest,
        layout::layout,
        layout::coordinators,
        layout::add_store,
        layout::replace_shards,
        groups::add_groups,
        layout::add_host,
        layout::add_coordinators,
        layout::remove_host,
        layout::set_homes,
        super::old_disks::limit_old_disks,
        super::upgrade::finish_upgrade,
        tokens::create,
        tokens::list,
        tokens::revoke,
        tokens::stop_timers,
        operate::healthz,
        operate::readyz,
        metrics::metrics,
    ),
    components(schemas(problem::Problem, schemas::Id, schemas::TimeoutMs, schemas::Explanation))
)]
struct Generated;

/// What any call under `/v1` may answer, besides what its handler lists.
const PROBLEMS: [(&str, &str); 13] = [
    ("400", "Bad input. `field` says where."),
    ("401", "The token is missing, revoked or unknown."),
    ("403", "The token lacks a permission, which `detail` names."),
    ("408", "The body took too long to arrive. Send it again."),
    ("410", "The id, the snapshot or the cursor has expired."),
    ("413", "The request, or its `field`, is too large."),
    ("414", "The path and the query are too long."),
    ("415", "A header says that the body is compressed, or is not in UTF-8."),
    ("422", "The id was already used for a transaction with other content."),
    ("429", "There is no room for the request just now. Send it again."),
    ("502", "Another node's answer made no sense. A commit may have taken effect."),
    ("503", "Too many requests are in flight."),
    ("504", "No answer came before the timeout."),
];

pub fn document() -> Value {
    let mut document = serde_json::to_value(Generated::openapi()).expect("it is JSON");
    let schemas = &mut document["components"]["schemas"];
    for name in ["Op", "Read"] {
        variants(&mut schemas[name]).for_each(tag_with_op);
    }
    for variant in variants(&mut schemas["Condition"]).filter(|it| it["type"] == "object") {
        variant["additionalProperties"] = false.into();
    }
    document["components"]["securitySchemes"] =
        json!({"token": {"type": "http", "scheme": "bearer"}});
    document["security"] = json!([{"token": []}, {}]);
    for (path, methods) in members(&mut document["paths"]) {
        let calls = members(methods).filter(|_| path.starts_with("/v1/"));
        for (_, call) in calls {
            add_problems(path, &mut call["responses"]);
            // A tag is the handler's module, and generators name a class after it.
            if call["tags"][0] == "batch" {
                call["tags"] = json!(["data"]);
            }
        }
    }
    portable::respell(&mut document);
    document
}

/// Turns serde's `{"kv.put": {...}}` into the `{"op": "kv.put", ...}` that `decode` reads.
fn tag_with_op(variant: &mut Value) {
    let (op, fields) = members(&mut variant["properties"]).next().expect("the variant's name");
    let (op, mut fields) = (op.clone(), fields.take());
    fields["properties"]["op"] = json!({"type": "string", "enum": [op]});
    fields["required"].as_array_mut().expect("`store` is required").push("op".into());
    fields["additionalProperties"] = false.into();
    fields["title"] = op.into();
    *variant = fields;
}

fn add_problems(path: &str, responses: &mut Value) {
    let schema = json!({"schema": {"$ref": "#/components/schemas/Problem"}});
    for (status, description) in PROBLEMS {
        let possible = match status {
            "410" => path.starts_with("/v1/transactions") || path == "/v1/reads",
            "408" | "413" => ["/v1/transactions", "/v1/batch", "/v1/reads"].contains(&path),
            "422" => path == "/v1/transactions",
            _ => true,
        };
        if possible && responses.get(status).is_none() {
            let content = json!({problem::MEDIA_TYPE: schema});
            responses[status] = json!({"description": description, "content": content});
        }
    }
}

fn variants(schema: &mut Value) -> impl Iterator<Item = &mut Value> {
    schema["oneOf"].as_array_mut().expect("the schema of an enum").iter_mut()
}

fn members(object: &mut Value) -> impl Iterator<Item = (&String, &mut Value)> {
    object.as_object_mut().expect("an object").iter_mut()
}
