# A refused duplicate gateway took over at a change of leader

**Found by** an independent test of the money protocol, by a model.

**Symptom.** After `transfer-leadership`, a second gateway of the same name fenced the serving one.

**Cause.** The leader refused a duplicate only if the holder had a connection, which at a new leader it lacks until its hello.

**Fix.** A hello from another address waits until the holder has connected, or has been silent for the fence timeout.

**Test.** `DuplicateGatewayTest`.

**Cost.** A gateway that restarts at another address gets its lease up to 750 ms later.
