# Measurements of 0.5.0 on separate machines

All runs are of 6bc7e60, on 153 VMs that were started together: 33 of 8 cores and 120 of 2. None was replaced.
[Performance](../docs/performance.md#method) has the commands. Later commits changed the weight of large batches,
the scoring of cached rows, the history and the clinic's commands, and were not measured at this size. No history had a violation.

## Against the targets

| Target | Result | What stops it |
|---|---|---|
| T1, 150,000 on 9 | Missed. The clusters held 109,300 (C), and only 20,000 (A and B), whose next rate of 80,000 had a p99 of 624 and 531 ms. Unpaced 107,200, worst 97,500. | 150,000 is 57 to 64% of these VMs' ceiling of the passes on all cores, and the workers get under three quarters of the cores ([budget](sample-budget.md)). |
| T1, 45,000 on 3 | Missed: 30,000, and 41,400 unpaced. | The same. |
| T2 | Missed: 501 ms at 20,000, which is 60% of the network's ceiling. Unpaced 98%. | Queueing on the links. |
| T11 | The gradient's p99 is met (85 ms, worst 108). The step's is missed (233, worst 243). | Two rounds of 50 ms or more. |
| T13 | Missed: 13,500 unpaced, 66% of the ceiling on all cores, or 73% without the tunnels' 0.7 cores. At 9,500, one of two intervals met both latencies. | [The budget](large-tail-budget.md). |
| T15 | Missed: 7.4 s, worst 8.1. Fashion-MNIST has no established gain. | 0.46 million samples at the 68,000 a second that the clinics' CPUs supply take 6.8 s. |
| T16 | The rate holds for the four models. ViT-Base's worst share is 0.47, ResNet-18's on 5 servers 0.42, and ResNet-50 had 3 resends. | A share is measured over only a few steps of the largest batches. |
| T17 | Unpaced, 21 servers reach 92% of 21/9 of nine, but with a p99 of 670 to 800 ms. 15 servers carry 20,000 with ResNet-18, at a p99 of 1.5 to 1.7 s and 3.4 s instead of 1 s and 3 s. | Not traced at this load. |

## A wrong guess: a slower commit

At 20,000 samples/s the step p50 was 151 to 177 ms, against 132 for an older build on other VMs, so a regression seemed likely.
Runs of 0.4.0 (`base`), ae0e9e8 (`start`) and 6bc7e60 (`main`) on the same VMs show none since ae0e9e8. Instead the same code on the same VMs had a p50
of 177 ms, and of 127 twenty minutes later. The three clusters had run at once, on hosts that they may have shared. A comparison
between different VMs, or different times, cannot resolve 50 ms.

On 2-core servers at 3,000 samples/s, the p50 was 147 to 159 ms for `base`, 148 to 194 for `start` and 137 to 160 for `main`.
The runs named `ab` below had tracing on, and one run of each build on each of two clusters. `base` had no absent clients and no filled
cache, and `abC-main` began with its cache 78% full. After the first unpaced interval, `main` served 7 to 10% more than `start`, and 21 to 30% more than `base`.

The sweep should have offered rates between 20,000 and 80,000, and between 20,000 and 160,000 on 21 servers: it does not show the highest rate within 500 ms for
two of the clusters of nine, or for 21 servers. The overload run of the reference model lost 112 of its 900 clients, because five load VMs started while
the previous cluster still held the port.

## Repeated on one machine, after the last changes to learning

At d1fc27b, `fine-tuning --clinics 8` on the 21,165 films gave .9885 and .9874 on folds 2 and 3, against AdamW's .993 (T14).
`train_link train --images 5000` gave 110, 110 and 102 samples/s during the epoch, and 95, 93 and 84 with the final validation, on a
busy machine. So the new validation takes a run of one epoch below T12's 100. Validating fewer patients at the end would restore it, but
they also fit the thresholds, and a rare finding needs all of them. That trade-off has not been measured.

## Every interval

Each line has the offered and the acknowledged samples/s, the step's p50, p99 and maximum, and the gradient's p50 and p99, in ms. `A`, `B` and
`C` have 9 servers, `t3` 3, `n21` 21, and `r9` and `r15` run ResNet-18. The generator limited `t3c`.

```
A: offered 20000 got 20035 step 145/258/435 gradient 39/111
A: offered 20000 got 19885 step 151/224/343 gradient 38/95
A: offered 20000 got 19944 step 156/233/412 gradient 40/108
A: offered 80000 got 81564 step 310/624/1119 gradient 98/407
A: offered 100000 got 95311 step 349/584/1405 gradient 110/341
A: offered 110000 got 100291 step 353/558/905 gradient 108/300
A: offered 120000 got 103585 step 369/606/1061 gradient 105/334
A: offered 130000 got 104386 step 352/555/1068 gradient 106/295
A: offered 140000 got 101220 step 346/557/972 gradient 109/311
A: offered 150000 got 102010 step 368/588/1448 gradient 108/320
A: unpaced got 97294 step 373/599/1030 gradient 114/330
A: unpaced got 97643 step 360/596/1239 gradient 115/336
B: offered 20000 got 20084 step 166/235/265 gradient 36/78
B: offered 20000 got 19925 step 177/247/314 gradient 38/83
B: offered 20000 got 20034 step 178/243/306 gradient 38/84
B: offered 80000 got 81044 step 298/531/938 gradient 68/278
B: offered 100000 got 100823 step 330/519/841 gradient 86/249
B: offered 110000 got 107755 step 348/519/990 gradient 98/235
B: offered 120000 got 109761 step 351/586/1064 gradient 99/275
B: offered 130000 got 105670 step 374/582/1048 gradient 104/280
B: offered 140000 got 105529 step 366/585/1087 gradient 103/282
B: offered 150000 got 106969 step 374/574/962 gradient 104/281
B: unpaced got 111530 step 360/554/849 gradient 100/262
B: unpaced got 111882 step 349/529/1035 gradient 99/253
C: offered 20000 got 20016 step 156/220/274 gradient 37/85
C: offered 20000 got 19863 step 156/230/280 gradient 37/82
C: offered 20000 got 19938 step 152/220/345 gradient 38/85
C: offered 80000 got 80224 step 269/475/727 gradient 74/259
C: offered 100000 got 100842 step 309/484/790 gradient 89/235
C: offered 110000 got 109332 step 299/466/1040 gradient 86/234
C: offered 120000 got 109253 step 344/549/876 gradient 99/275
C: offered 130000 got 107129 step 354/539/1108 gradient 105/266
C: offered 140000 got 108078 step 372/561/919 gradient 103/263
C: offered 150000 got 105975 step 359/551/914 gradient 106/256
C: unpaced got 108667 step 349/535/1270 gradient 103/270
C: unpaced got 105749 step 360/561/922 gradient 106/274
t3a: offered 20000 got 20210 step 143/246/362 gradient 52/151
t3a: offered 30000 got 30191 step 162/301/564 gradient 63/191
t3a: offered 35000 got 34897 step 214/432/642 gradient 89/267
t3a: offered 40000 got 40101 step 284/615/1379 gradient 126/418
t3a: offered 45000 got 44944 step 296/692/1879 gradient 145/506
t3a: unpaced got 48439 step 359/781/1466 gradient 216/642
t3a: unpaced got 43589 step 382/906/1914 gradient 238/760
t3b: offered 20000 got 20090 step 159/257/360 gradient 56/137
t3b: offered 30000 got 29749 step 223/445/766 gradient 95/301
t3b: offered 35000 got 35154 step 330/829/2421 gradient 164/649
t3b: offered 40000 got 38596 step 402/997/2423 gradient 215/805
t3b: offered 45000 got 40959 step 446/849/1276 gradient 265/670
t3b: unpaced got 40497 step 442/882/1290 gradient 267/696
t3b: unpaced got 42389 step 424/842/1196 gradient 256/668
t3c: offered 20000 got 20063 step 141/241/340 gradient 51/131
t3c: offered 30000 got 30028 step 202/466/817 gradient 85/303
t3c: offered 35000 got 34687 step 242/695/1272 gradient 110/439
t3c: offered 40000 got 39349 step 294/796/1715 gradient 146/545
t3c: offered 45000 got 41231 step 400/946/2220 gradient 230/768
t3c: unpaced got 42774 step 425/829/1848 gradient 254/645
t3c: unpaced got 39897 step 434/896/2620 gradient 267/702
dense: offered 16000 got 16020 step 208/424/675 gradient 131/394
dense: offered 20000 got 20014 step 235/501/919 gradient 144/474
dense: offered 24000 got 24080 step 263/671/2070 gradient 176/652
dense: offered 28000 got 27811 step 334/893/1556 gradient 221/837
dense: unpaced got 32738 step 498/1136/2264 gradient 319/1090
n21: offered 20000 got 20014 step 154/226/334 gradient 35/75
n21: offered 20000 got 19926 step 156/240/324 gradient 36/74
n21: offered 20000 got 19860 step 161/235/295 gradient 35/74
n21: offered 160000 got 162283 step 347/749/1668 gradient 73/432
n21: offered 200000 got 202220 step 426/667/1104 gradient 90/311
n21: offered 230000 got 222082 step 457/699/1205 gradient 94/268
n21: offered 260000 got 228210 step 444/661/1155 gradient 94/249
n21: offered 290000 got 229751 step 465/697/1462 gradient 95/249
n21: unpaced got 230061 step 447/796/2301 gradient 94/341
n21: unpaced got 232312 step 434/668/1141 gradient 94/255
r9: offered 9340 got 9513 step 1768/3233/5546 gradient 335/1640
r9: offered 9340 got 9523 step 1703/2572/3188 gradient 302/935
r9: offered 12000 got 12052 step 2390/4568/7087 gradient 497/2603
r9: offered 14000 got 12077 step 2660/5985/9024 gradient 689/3772
r9: unpaced got 12848 step 2720/5838/8877 gradient 701/3778
r9: unpaced got 14147 step 2612/5247/7212 gradient 733/3337
r15: offered 13340 got 14042 step 1653/2643/3452 gradient 223/847
r15: offered 16000 got 16408 step 1739/2831/4353 gradient 260/1188
r15: offered 20000 got 20595 step 2137/3456/5486 gradient 331/1741
r15: offered 20000 got 19598 step 2111/3370/5811 gradient 333/1515
r15: unpaced got 20618 step 3035/5926/7379 gradient 422/3373
r15: unpaced got 23399 step 2910/5580/7183 gradient 438/3176
abB-base: offered 20000 got 20100 step 120/229/334 gradient 38/102
abB-base: offered 20000 got 19849 step 113/193/246 gradient 36/81
abB-base: offered 20000 got 20081 step 128/210/263 gradient 36/87
abB-base: unpaced got 81067 step 348/630/962 gradient 139/383
abB-base: unpaced got 88416 step 348/607/955 gradient 125/342
abB-base: unpaced got 89308 step 353/600/886 gradient 127/304
abB-start: offered 20000 got 19892 step 171/272/349 gradient 38/127
abB-start: offered 20000 got 19957 step 169/256/405 gradient 39/119
abB-start: offered 20000 got 20131 step 153/239/393 gradient 37/113
abB-start: unpaced got 86432 step 385/745/1152 gradient 112/480
abB-start: unpaced got 103049 step 332/590/1073 gradient 102/346
abB-start: unpaced got 107352 step 336/528/1239 gradient 105/280
abB-main: offered 20000 got 20023 step 128/205/262 gradient 36/90
abB-main: offered 20000 got 19907 step 127/227/357 gradient 35/107
abB-main: offered 20000 got 20077 step 121/205/274 gradient 36/89
abB-main: unpaced got 106583 step 304/575/1207 gradient 96/362
abB-main: unpaced got 114959 step 305/486/863 gradient 96/265
abB-main: unpaced got 115548 step 312/494/796 gradient 96/244
abC-base: offered 20000 got 20107 step 121/254/381 gradient 38/111
abC-base: offered 20000 got 19992 step 114/178/226 gradient 35/80
abC-base: offered 20000 got 19996 step 115/178/211 gradient 33/72
abC-base: unpaced got 86223 step 325/615/922 gradient 128/375
abC-base: unpaced got 89829 step 334/593/923 gradient 123/342
abC-base: unpaced got 91404 step 328/574/934 gradient 124/310
abC-start: offered 20000 got 20235 step 136/573/1107 gradient 41/505
abC-start: offered 20000 got 19972 step 135/219/264 gradient 38/118
abC-start: offered 20000 got 20036 step 139/219/475 gradient 37/100
abC-start: unpaced got 92507 step 327/729/1142 gradient 101/507
abC-start: unpaced got 102443 step 317/622/1290 gradient 102/400
abC-start: unpaced got 102357 step 342/554/1601 gradient 109/307
abC-main: offered 20000 got 19955 step 124/186/252 gradient 35/82
abC-main: offered 20000 got 19917 step 128/195/245 gradient 37/88
abC-main: offered 20000 got 20043 step 129/197/289 gradient 36/86
abC-main: unpaced got 99941 step 347/650/1031 gradient 107/381
abC-main: unpaced got 108587 step 339/541/895 gradient 101/295
abC-main: unpaced got 111129 step 331/511/876 gradient 100/259
```
