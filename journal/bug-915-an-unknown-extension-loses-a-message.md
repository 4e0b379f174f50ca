# Bug 915: an unknown NGAP extension loses its message

**Found by** a model that read the edge beside the standards.

**How it shows.** Handover Notify, with an unknown element marked "ignore" in its location's `iE-Extensions`, is answered with Error Indication. A gNB of a release after 17 may send such elements.

**Cause.** The ASN.1 library, up to its latest version, 1.2.0, fails on an unknown id in any extension container for which it knows some other. The five messages of a registration are read by Baton's own code, and mostly escape that.

| option | verdict |
|---|---|
| Cut the element out, and decode again | Its container's presence bit is at a place that only the schema gives. |
| Give it an id that the library knows | Its value would be read as that element's, and most likely fail. |
| Use what was decoded before the failure | The later elements are missing, and a list drops the item. |
| Change the generated code to pass over it | Right, but it needs a fork of the library. |
| **Give it a known id, and a value of zeros** | Chosen. An edge reads no extension, so the value does not matter. The presence bit and the count stay. |

**Finding it without the schema.** The library's error names the id. Three octets that look like its header may also be a tracking area's code, so each place is first given the id 65535: only at the right one does the error then name that.
Fourteen blanks cover the 22 containers that a gNB's messages can reach. They are tried in turn, on that one element. A message with no unknown extension pays nothing, and one message costs at most 1 MB of decoding.

**What is left.** An unknown extension inside a known one is overwritten only if it is as long as its blank. That is 2 octets, or 12 in the list of additional tunnels for a handover, which an edge never asks for.

**Tests.** `TestAnUnknownExtensionThatMayBeIgnoredIsPassedOver`, which failed before, `TestUnknownExtensionsInAListArePassedOver` and `TestEveryContainerOfExtensionsHasABlank`. `FuzzDecode` ran 76,000 inputs.
