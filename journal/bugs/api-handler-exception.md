# One API request aborted a metadata node

**Found by** a model that called the documented routes.

**Symptom.** `POST /v1/volumes/VOLUME/move-to-shard` without the optional `no_pin` aborted the server, and a retry each further one.

**Cause.** The handler read the parameter as a required one, and an exception in any coroutine ended the process.

**Fix.** The parameter has its default. An exception now propagates to the awaiting coroutine, and the HTTP server answers 500 for it.
One that leaves a spawned task still ends the process, because a state machine that continued after it could diverge.
The other handlers read only required parameters in that way. A `+` in a query, which was not decoded, is now a space.

**Tests.** `test_api_routes.py` sends every route with only its required parameters. `HttpServerTest.ExceptionOfAHandlerFailsOnlyItsRequest`.
