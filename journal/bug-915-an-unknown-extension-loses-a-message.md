# Bug 915: an unknown NGAP extension loses its message (open)

**Found by** a model that read the edge beside the standards.

**How it shows.** Handover Notify, with an unknown element marked "ignore" in its location's `iE-Extensions`, is answered with Error Indication. A gNB of a release after 17 may send such elements.

**Cause.** The ASN.1 library, up to its latest version, 1.2.0, fails on an unknown id in any extension container for which it knows some other. The five messages of a registration are read by Baton's own code, and mostly escape that.

| option | verdict |
|---|---|
| Cut the element out, and decode again | Its container's presence bit is at a place that only the schema gives. |
| Give it an id that the library knows | Its value would be read as that element's. |
| Use what was decoded before the failure | The later elements are missing, and a list drops the item. |
| Change the generated code to pass over it | Right, but it needs a fork of the library. Not done. |

**Test.** `TestAnUnknownExtensionThatMayBeIgnoredIsPassedOver`, which is expected to fail.
