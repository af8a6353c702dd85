# Forwarding a batch erased another stream's events

Found by an outside test of the clients, by a model.

**How it showed.** A listener passed each batch on with `client.append(name, ANY_POSITION, batch.block())`, which the Java client offers so that nothing need be copied. When a batch was the record of an erasure, that append erased the other stream's events at those positions, for good.

**The cause.** On the wire, an append is an erasure if its block has marks, and the public method sent whatever block it was given.

**The fix.** That method takes the marks off, so it stores what the other form of `append` would: an erased event as an empty one, and the record as an ordinary event of the type `$erased`. Only `erase` and imports send marks. Refusing such a block would have stopped the forwarder at the first erasure.

**Test.** `ErasureApiTest.aForwardedBlockWithTheRecordOfAnErasureErasesNothing`.
