# The controller omitted its certificate's intermediates

- **Found by:** independent tester (a model), operator's tools.
- **Symptom:** `--etcd-cert-file` had a certificate and its intermediate, and etcd trusted the root. No controller became the leader.
- **Cause:** cpp-httplib loads only the file's first certificate.
- **Fix:** The module loads the whole chain.
- **Cost:** None.
- **Test:** `test_client_certificate_can_have_an_intermediate_authority`.
