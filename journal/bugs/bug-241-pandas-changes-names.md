# The documented pandas call changed instrument names

- **Found by:** independent, model-run testing.
- **Symptom:** `0700` became 700, and `NA` became NaN.
- **Cause:** `read_csv` infers types and missing values.
- **Fix:** The example reads JSON with `dtype=False`. A converter for the CSV column would have kept the apostrophe before a name that begins with a dash.
- **Cost:** None.
- **Test:** None in the build, which has no Python. The example was run with pandas against a real member.
