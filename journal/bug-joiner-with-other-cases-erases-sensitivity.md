# A joiner with different cases of a finding erased it for absent clinics

**Found by** an independent test of forgetting on public films, run by a model, with one server and frozen heads. It is open, and no fix has been tried.

**Symptom.** The joiner had adults' normal films and opacities, and children's pneumonia, all correctly labelled. With a small tail, the absent clinics'
sensitivity to adults' pneumonia fell from 55 to 3 and from 56 to 6, at about the same AUROC. The control fell from 58 to 46. With ResNet-18, in one
run, it fell from 56 to 39, and the joiner was suspended after 1,416 samples.

**Cause.** Not found.

**Test.** None yet, because it has not been reproduced without the films.
