"""Networks, losses and input scaling, which servers and clinics share."""
