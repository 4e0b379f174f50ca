# Bug 170: files of GIS tools were misread, or refused

**Found by.** A model that tried other products' public bug reports on Baton.

**How it showed.** A "Total" row became a cell. A `crs` in grads was ignored, which moved a cell by 13 degrees. A shapefile's weights of `6.000000000000000`,
MultiPolygons and a list of stations with no header were refused.

**Cause.** The reader knew RFC 7946 and hand-made tables, and passed over what it did not know.

**Fix.** A row named like a summary, and any `crs` but WGS 84 and its near twins, are refused by name. Four or more zeros after a point are no thousands.
Multi-geometries stand for the middle of their corners, which is right across the antimeridian. Hypatia's five columns are known by their first line.

**Tried or weighed, and left.** A total could be found by its sums, in any language, but so would the third of the points (1, 1), (2, 2) and (3, 3).

**Test.** `TestFilesAsGISToolsSaveThem`, in internal/operator/skyfile.
