//! Respells the schemas of `/openapi.json` in the forms that generators of clients understand.
//!
//! From a choice between unnamed objects they make code that does not compile, or that cannot tell which
//! one it has. So a choice either gets names and a discriminator, or becomes one object.

use serde_json::{Map, Value, json};

const PREFIX: &str = "#/components/schemas/";
/// The fields that say which variant an object is.
const TAGS: [&str; 2] = ["op", "outcome"];

pub fn respell(document: &mut Value) {
    let schemas = document["components"]["schemas"].as_object_mut().expect("there are schemas");
    for (name, schema) in schemas.clone() {
        let Some(variants) = schema["oneOf"].as_array() else { continue };
        let is_tag = |tag: &&str| variants.iter().all(|it| word_of(it, tag).is_some());
        let mut choice = match TAGS.into_iter().find(is_tag) {
            Some(tag) => discriminate(variants, tag, schemas),
            None => merge(&name, variants, schemas),
        };
        if let Some(description) = schema.get("description") {
            choice["description"] = description.clone();
        }
        schemas[&name] = choice;
    }
    let (aliases, models) = std::mem::take(schemas).into_iter().partition(|it| is_alias(&it.1));
    *schemas = models;
    write_out(document, &aliases);
}

fn word_of<'a>(variant: &'a Value, tag: &str) -> Option<&'a str> {
    variant["properties"][tag]["enum"][0].as_str()
}

fn discriminate(variants: &[Value], tag: &str, schemas: &mut Map<String, Value>) -> Value {
    let (mut references, mut mapping) = (Vec::new(), Map::new());
    for variant in variants {
        let word = word_of(variant, tag).expect("every variant has one");
        let name: String =
            word.split(['.', '_']).map(|it| it[..1].to_uppercase() + &it[1..]).collect();
        let reference = define(name, variant.clone(), schemas);
        mapping.insert(word.into(), reference["$ref"].clone());
        references.push(reference);
    }
    json!({"oneOf": references, "discriminator": {"propertyName": tag, "mapping": mapping}})
}

/// The objects become one with all of their fields, and the fixed words become one list.
fn merge(name: &str, variants: &[Value], schemas: &mut Map<String, Value>) -> Value {
    let (mut fields, mut words, mut choices) = (Map::new(), Vec::new(), Vec::new());
    for variant in variants {
        match (variant["properties"].as_object(), variant["enum"].as_array()) {
            (Some(more), _) => fields.extend(more.clone()),
            (_, Some(more)) => words.extend(more),
            _ => choices.push(variant.clone()),
        }
    }
    if !words.is_empty() {
        let schema = json!({"type": "string", "enum": words});
        choices.push(define(format!("{name}Word"), schema, schemas));
    }
    if !fields.is_empty() {
        let mut object = json!({"type": "object", "properties": fields});
        if choices.is_empty() {
            return object;
        }
        // Beside words, serde spells each variant as an object with its name as the only field.
        (object["minProperties"], object["maxProperties"]) = (1.into(), 1.into());
        object["propertyNames"] = json!({"enum": Vec::from_iter(fields.keys())});
        // Java cannot have a setter `equals(Object)`, so that field is an additional property.
        if let Some(equals) = fields.remove("equals") {
            let about = equals["description"].as_str().unwrap_or_default();
            object["description"] = format!("Its one field may also be `equals`. {about}").into();
            (object["properties"], object["additionalProperties"]) = (fields.into(), true.into());
        }
        // Java writes a variant's additional properties only if its name sorts before its choice's.
        let name = if name == "Condition" { "Comparison".into() } else { format!("{name}Object") };
        choices.push(define(name, object, schemas));
    }
    json!({"oneOf": choices})
}

/// Returns a reference to it.
fn define(name: String, schema: Value, schemas: &mut Map<String, Value>) -> Value {
    let reference = json!({"$ref": format!("{PREFIX}{name}")});
    assert!(schemas.insert(name, schema).is_none(), "{reference} is defined twice");
    reference
}

/// Whether it only gives a name to a string, a number, or any value at all.
fn is_alias(schema: &Value) -> bool {
    schema["type"] != "object"
        && ["oneOf", "anyOf", "allOf", "enum"].iter().all(|it| schema[it].is_null())
}

/// Puts each alias in the place of every reference to it.
fn write_out(value: &mut Value, aliases: &Map<String, Value>) {
    let alias_of = |reference: &Value| {
        let mut alias = aliases.get(reference["$ref"].as_str()?.strip_prefix(PREFIX)?)?.clone();
        if let Some(description) = reference.get("description") {
            alias["description"] = description.clone();
        }
        Some(alias)
    };
    if let Some(alias) = alias_of(value) {
        *value = alias;
    } else if value["oneOf"][1]["type"] == "null"
        && let Some(mut alias) = alias_of(&value["oneOf"][0])
    {
        if let Some(kind) = alias.get_mut("type") {
            *kind = json!([kind, "null"]);
        }
        *value = alias;
    }
    match value {
        Value::Object(members) => members.values_mut().for_each(|it| write_out(it, aliases)),
        Value::Array(elements) => elements.iter_mut().for_each(|it| write_out(it, aliases)),
        _ => {}
    }
}
