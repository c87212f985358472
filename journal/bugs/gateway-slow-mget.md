# A slow MGET reader blocked other clients

**Found by:** an independent tester (a model), gateway.

**Symptom:** While one client read an `MGET` of 200 values slowly, others got `OOM`.

**Cause:** Only the value in transmission could be freed, and only if it was larger than a piece.

**Fix:** A slow `MGET` frees the values that it has not begun to send, and reads them again one at a time.

**Cost:** A failure among those reads closes the connection.

**Test:** `test_unread_mget_reply_frees_the_values_that_it_has_not_sent`.
