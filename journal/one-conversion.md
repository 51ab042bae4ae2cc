# One conversion, and rows of several schemas

## The problem

Release 0.1.0 had several ways to a silently wrong key or value: a key column in another unit, records of a union read as
each other, a renamed field read as its default, and a `set` that erased the fields its own schema lacked. Each was
reproduced with a file of a few rows. The cause was shared. The encoder saw only Java values, so a long of nanoseconds and
a long of microseconds looked alike, and the one check of types skipped key columns.

## Choices

**The source's type travels with the value.** `Conversion` says which types can mean the same, and `Scalars` refuses each
value that would not arrive exactly. Keys go through the same two. Refusing every change of type was simpler, but pandas
turns an integer column into doubles on the first night that it has a null.

**Aliases count in both directions.** Avro applies only the reader's, so an old client would read null for a renamed field
that has a value. Avro also forgets a rename once a later schema drops the alias. Tracing each field through the whole
history would fix that, but would need every schema parsed for any read. A schema that drops a used alias is refused instead.

**A row of several schemas is a plain value with a trailer.**

| Option | Why not |
|---|---|
| Rewrite under the highest schema, as before | Loses fields and symbols that it lacks |
| Rewrite under a schema that holds all parts | There may be none, and the bytes would depend on which schemas a replica knows |
| A new kind of value | Clients of 0.1.0 would fail during a rolling upgrade |

Those clients read a padded varint as the same number, and ignore bytes after a record. So the padding marks a trailer, and
a plain value pays one comparison.

**An earlier schema comes back as its text plus a space.** The fold ignores a text that it has. Changing that rule would
make old and new nodes fold one log differently. `Admin.addSchema` still ignores a known text, because programs call it at
each start, and an old one would otherwise hide the newer columns.

**Schemas are parsed late, shared, and held softly.** Each new schema made a new codec that parsed all earlier ones, and a
cache kept 1,024 codecs, so memory grew with the square of the history. Parsing late also means that a broken schema stops
nothing but the values that name it. After checking and adding 31 schemas of 1,000 columns in one process, the heap held
513 MiB after a full collection, and now holds 38 MiB. 140 such schemas pass in a heap of 128 MiB.

## A wrong guess

Turning off Avro's check of defaults looked like enough for the 44 nested records. Its source shows that resolving names
also walks everything beneath each named type, and that a default can expand exponentially in a schema with few types. So
`SchemaParser` counts types before names are resolved, and counts defaults before they are checked.

## How it is checked

`RandomEvolutionTest` draws histories of six schemas, and compares every pair of writer and reader with Avro's own
resolution: whole, projected, after sets under other schemas, and after a push has added columns.
