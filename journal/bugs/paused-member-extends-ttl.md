# A paused member extended a time to live

- **Found by:** an independent tester (a model), core.
- **Symptom:** Three of 7 nodes were paused for 20 s during 200 sets. `stat` overstated the TTL of about 80 keys by 20 s. After the other four had been replaced, 50 to 85 keys hit 15 s after their expiry.
- **Cause:** A member starts the TTL when it reads the commit. Readers and state transfers took the first copy of a version.
- **Fix:** A copy can only be late, so both take the earliest expiry. Their quorum or S sources include a member that had the commit before the set returned.
- **Cost:** A merge writes the row again if another copy expires over 100 ms earlier.
- **Tests:** `LateCommitTest`.
