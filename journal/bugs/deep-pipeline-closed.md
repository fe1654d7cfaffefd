# A deep pipeline closed an admin connection

**Found by** an independent test of the order of writes, by a model.

**Symptom.** With 200 pipelined requests the connection was closed, and later requests got no response.

**Cause.** Netty's `HttpServerCodec` fails once 128 decoded requests are unanswered, and one read can hold more.

**Fix.** The codec has no limit. Reading already pauses while a request is served, which bounds the queue. On a process, a caller that sent without pause
stayed at most about 11,000 requests of 25 bytes ahead, socket buffers included. The bid port has its own decoder, and `BidConnectionTest` pipelines 2,000 requests.

**Test.** `HttpServerTest.answersEveryRequestOfDeepPipeline`.
