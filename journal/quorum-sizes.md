# The choice of m, N and Q

The workload has 200 nodes, 1% of them paused at any moment, and 12 TB of objects in 19.2 TB of
memory. The cluster should also survive the simultaneous death of 15% of its nodes. The figures are
calculated, not measured: `benchmarks/availability.py` prints them. Pauses are binomial, deaths are
hypergeometric over 200 nodes, and k is 10.

## m

|m|memory|get waits|lost of 4 dead|lost of 30 dead|
|-|-|-|-|-|
|1|1.1|0.00518|0.0156|0.513|
|2|1.2|0.000206|0.000647|0.261|
|3|1.3|6.65e-06|1.11e-05|0.111|
|4|1.4|1.86e-07|0|0.0406|
|5|1.5|4.63e-09|0|0.0131|

"Get waits" is the probability that more than m holders are paused. "Lost" is the fraction of
objects with more than m dead holders.

With m = 2, one get in 5,000 waits for a pause, and one in 190 of those on stripes that have lost a
chunk. That reaches p99.9 after three simultaneous kills. m = 3 is 30 times better and needs 15.6 TB. m = 4 needs
16.8 TB, which leaves almost nothing once a rack of 20 nodes is lost (17.3 TB). **m = 3.**

## N and Q

|N|Q|set waits|no quorum|groups unavailable|groups reset|
|-|-|-|-|-|-|
|13|10|0.122|6.65e-06|114|0.000289|
|14|10|0.0084|1.86e-07|41.6|0.000915|
|15|10|0.000416|4.63e-09|13.4|0.00248|
|16|9|1.65e-05|1.2e-12|0.587|0.0682|
|16|10|1.65e-05|1.06e-10|3.83|0.00596|
|16|11|1.65e-05|7.35e-09|19.1|0.000387|
|16|13|1.65e-05|1.65e-05|208|5.96e-07|
|20|12|1.13e-11|1.52e-13|0.651|0.000861|

"Set waits" is the probability that fewer than 13 members are running. The last two columns are the
expected numbers of groups, out of 1,024, with at least S and at least Q dead members after 30 deaths.

- Each spare divides the waiting sets by 15 to 25. Three spares bring them to the level of waiting
  gets. Every member stores every record and answers gets, so N = 20 would add a quarter to both costs
  for no visible gain. **N = 16.**
- Q trades two failures. A lower Q serves through more deaths, but a reconfiguration needs N-Q+1
  survivors, and below that the group loses all its objects. With Q = 9, one such event in 15 resets a
  group. With Q = 11, 19 groups are unavailable for the seconds until their reconfiguration. Q = 10
  gives 4 unavailable groups and a reset in one event of 170, and the 10 replies that carry the data
  chunks are already a quorum. **Q = 10.**
- Smaller clusters keep N-Q = 6 as long as Q is a majority. N-Q then never falls as a cluster grows,
  which keeps the state transfer cheap (see reconfiguration.md).
