# E8q. The plug-in ends a classifier whose head comes with its adapter
Status: fixed

**Found by.** A separate test of the clients, by a model.

**How it showed.** A base model ran under `--convert classify --enable-lora`, and its adapter brought `score.weight`. The first request ended the engine. Plain vLLM and 55530738 answered rightly.

**Cause.** As in [E8p](E8p-pooler-whose-result-is-dropped.md): vLLM calls the empty layer, and then replaces the result.

**Fix.** With adapters on, a missing head is filled with NaN. A request that has no head then gets 400 from vLLM, or NaN with 200 if it asks for raw bytes. It never gets a number, and harms no other request.
The other choice was a trap that looks at each batch's adapters. Any client could have ended the engine with it.

**Test.** `test_only_an_adapter_that_brings_a_classifier_gets_an_answer`.
