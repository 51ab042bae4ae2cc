# Schemas, keys and the bytes of a record

**Problem.** Schemas mostly come from Parquet files, not from people. Two writers of one table disagree on record names,
on which columns are nullable and on integer widths, and Parquet has no defaults. Old and new clients must both keep
reading, and servers must project and score without decoding.

**Compatibility.**

| Option | Why not |
|---|---|
| Avro's `SchemaCompatibility` | It compares record names and needs stated defaults, so a nightly job that adds a column, or moves from pandas to Spark, would be refused |
| Backward compatibility only, which allows `int` to `long` | A client on the old schema fails on the first new value |
| **Both directions, against every earlier schema, ignoring type names, with null as a nullable field's default** | Chosen. It costs a resolver of our own (`Transcoder`), which also merges partial updates across schemas |

An input's own schema is not registered. Its rows are written by field name under a registered schema, which is extended
only by the input's new columns. So a harmless difference between writers never becomes a refusal or a new schema.

**Keys.** Avro-encoded keys tie the bytes to one key schema, and a Redis or shell user must know its types.
Canonical text makes `17` and `"17"` one key by construction. It costs up to 20 bytes for a 64-bit id where a varint takes 10.

**Reading in place.** Avro's `BinaryDecoder` needs a heap array or a stream, hides its position, and allocates by the
lengths that it reads. `Cursor` reads the store's buffer directly and checks each length first. Avro still builds
`GenericRecord`s, and a test compares our bytes with Avro's on random records.

**Merging.** The first idea was to merge under the newest schema. Two replicas that know different schemas would then give
different bytes for one position, and their digests would differ. A merge uses the highest schema among its inputs.

**Decimals in JSON** are strings. As numbers they would be exact on the wire, but the default parsers of Python and
JavaScript would round them.
