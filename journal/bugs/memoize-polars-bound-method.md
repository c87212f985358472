# memoize missed the draws of a saved Polars method

- **Found by:** a trial of the leads of an independent tester (a model), memoize.
- **Symptom:** A method such as `expression.shuffle` that was saved before the first computation was reported as
  changed during that call, and later calls shared its seeded draws.
- **Cause:** The methods were wrapped at the first computation, and the saved one is the original.
- **Fix:** They are wrapped when `memoize` is applied, and an original in the key counts as a draw.
- **Cost:** Such a function is not stored even if it passes `seed`.
- **Test:** `polars_method_from_before_the_decorator`.
