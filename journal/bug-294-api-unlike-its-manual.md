# Bug 294: the API differed from its manual in small ways

**Found by** a model that tested the clients and connectors.

| how it showed | cause | fix | test |
|---|---|---|---|
| An unknown route or method got plain text, and no RFC 9457 problem. | Go's router answered. | The guard gives that answer the routes' form. | `TestAnUnknownRouteGetsAProblem` |
| A client made from `/openapi.json` could not repeat safely, and the description said that every request was safe to repeat. | The guard reads the two headers, so no route declared them. | Every change declares them. | `TestTheDescriptionHasTheHeadersOfARepeat` |

**Cost.** None.

A model that tried this fix found that a path of one segment, such as `/nope`, still got plain text, and a POST to it 405. The console's route was a wildcard, so the file server answered.
Each of the console's files now has its own route, and the guard refuses the rest. `TestAnUnknownRouteGetsAProblem` has those paths too.
