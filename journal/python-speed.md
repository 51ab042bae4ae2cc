# 500 embeddings to NumPy

The first timing took 5.7 times as long as redis-py on Valkey, and 29 times for one key. All figures are medians of calls that
took turns with Valkey's, on 8 cores of a machine that other work kept at a load of 40 to 190. Valkey took 0.9 to 1.4 ms.

| Step | Found by | For 500 keys |
|---|---|--:|
| httpx, pyarrow, and a projection on the server | | 5.0 ms |
| Plain sockets and llhttp | One key took 1.7 ms through httpx, and 0.6 ms through redis-py from the same gateway | 3.1 ms |
| Whole values when every field is named; buffers that grow once; Cubic for replies | The same request without `fields` took 0.85 ms less | 1.9 ms |
| Plain numbers read without pyarrow | The caller's CPU time: 0.83 ms with it, and 0.22 ms for the bytes alone | 1.45 times Valkey, from 1.75 |
| The gateway's connections on its client's threads | A read woke six threads, where Valkey's wakes two | 1.2 to 1.3 times Valkey |

**A wrong guess:** in a loop over one reply, the whole Python side took 84 µs, so pyarrow looked innocent. A real caller sleeps
while it waits, and wakes with cold caches. pyarrow's long path then costs seven times as much. `_numbers.py` reads only
what is plain, and a test holds it to pyarrow's answers. Page faults, the other suspect, were none.

What is left is the second hop. The server takes 0.17 ms of the call. The gateway's profile is flat, and mostly waits for
memory: its table of held values, and three copies of each value. Writing Arrow straight from the client's views into
pooled buffers would save two of them, and was not built.

## Feast

Feast's own code takes most of a call. It rebuilds a view's entities once for each feature, so the store hands it a registry
that remembers them for the request. Rows come as JSON, since each value must become an object anyway, and one view skips
the event loop that gathers several.
