# 0.4.0 among 100

**The question.** What are T1 to T5 on the final code, beside 0.3.0 on the same machines? And does a machine that has lost half of its cores now leave its work and its terms to the others?
One machine holds about ten validators at the peak, and cannot lose cores to other tenants, so only the full network can say.
