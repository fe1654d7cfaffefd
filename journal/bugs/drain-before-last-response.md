# A drain ended before a closed lease's last response

**Symptom.** Fault seed 27427090, one of 100,000 on commit 8daed6d6: a gateway exited as drained with one request unanswered.

**Cause.** The gateway was paused, told to drain, and fenced. When it resumed, it handed a response to a worker, and then learned that its lease was closed. Only an open lease counted the
responses that workers had, so the wallet's confirmation ended the drain at once. The request was 1.6 s late by then, and no money was affected.

**Fix.** The cell keeps a closed lease until its workers have returned every response, and is drained only then.
