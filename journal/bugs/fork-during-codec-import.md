# A child forked during a first conversion hung

- **Found by:** independent tester (a model), clients
- **Symptom:** Its `get_object` waited forever.
- **Cause:** It inherited the import lock of a codec module without the thread that held it.
- **Fix:** A conversion holds a lock of its thread, and a fork takes all those locks. That also covers the
  lazy imports of the libraries during a conversion.
- **Cost:** A fork waits for running conversions. Decoding a small array took 13 instead of 11 microseconds.
- **Test:** `test_child_forked_during_the_import_of_a_codec_can_use_it`
