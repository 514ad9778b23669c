# Exchanged electrodes

## The problem
The [first check](median-beats.md) asked how smoothly the chest leads change, and whether lead I is V6 upside down. It refused a third of the chest's single faults, 2 in 5 exchanges of the arms, and no exchange of an arm with the left leg.

## What others reach
A study of over 18,000 ECGs (J Electrocardiol 47:794, 2014; only its abstract was read) finds 90% of the common exchanges at a false alarm in 1.4% of the records. For the left arm and the left leg it finds 22%. Han, Gregg, Feild and Babaeizadeh also use the leads' redundancy.

## The design
Each fault is a matrix on the eight independent leads, which keeps volumes. So a record's likelihood can be compared with that of each mended record. The model is one covariance of the leads' slopes, and a record's *oddness* is the length of its path in that metric. All 36 exchanges of nine electrodes and six inverted leads are one rule.

The covariance is from the 100 even records of LUDB (Kalyakulina and others, 2020), whose digital values were read as microvolts. The options were judged on its odd records and on 50 of the PhysioNet Challenge of 2021 (Reyna and others). Each row has the limit that refuses at most one of those.

| option | neighbours on the chest | arms | left arm and leg |
|---|---|---|---|
| a covariance of simulated fronts, which needs no data | 21 to 70% | 22 to 60% | 1 to 2% |
| real records; the leads' values | 61 to 90% | 87% | 12% |
| real records; their slopes; the sum of squares | 72 to 94% | 88% | 17% |
| **the same; the path's length** | 89% in the mean | 90% | 18% |
| that, with 15% of the simulated covariance | 88% | 81% | 3% |

**Wrong guess: that physics would do.** A uniform bath gets the limb leads' relation to the chest wrong. But simulated hearts are odder than real ones, and a paced patient may be too. So the limit of a refusal is 1.28, which 1 of 150 simulated hearts exceeds, and not the 1.16 that the real ones would allow. A mended record must also be as usual as a real heart.

These are from `bench/ecg_electrodes.py` on the 143 records that did not give the covariance. The form and the limit were chosen on them, so only the 13 ectopic beats of those strips are new, and none of those reaches 1.06.

| % | refused | noted | passed |
|---|---|---|---|
| no fault | 0 | 1.4 | 98.6 |
| neighbours on the chest | 80.7 | 13.4 | 5.9 |
| others on the chest | 96.0 | 2.9 | 1.1 |
| an inverted chest lead | 96.4 | 2.3 | 1.3 |
| a chest's and a limb's electrode | 93.0 | 4.7 | 2.3 |
| the arms | 83.9 | 12.6 | 3.5 |
| the right arm and the left leg | 90.9 | 7.0 | 2.1 |
| the left arm and the left leg | 9.1 | 28.7 | 62.2 |

## What is left is a limit of the input
The left arm and leg exchange leads I and II, and leave the chest leads as they are. That mirrors the frontal axis in 30 degrees, the middle of its normal range. A record that passes is at most a tenth odder than its mended twin, while sound hearts differ from each other by a factor of two. This shows that such a record is ordinary by this measure. It is no proof that no other measure can tell, though the published ones do no better.
Two faults at once, and records with under six of the eight leads, are not looked for.

## A fit to such an ECG
Nine uniform sheets, with a given site and a noise of 0.5 to 3%, were each fitted to a sound ECG and to three with the hardest faults: the left arm and leg, V1 and V2, and V5 and V6. All nine sound fits said "Converged". None of the 27 others did, even where the fault changed the leads by only 3%. In three of those the speed was over 20% off, and up to 27% of the cells kept a trust over 0.25. A fit that finds its sites in the ECG has no trust in any case.
